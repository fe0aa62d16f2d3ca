#!/usr/bin/env python3
"""Times promotes at a low rate when calm, under loss, with a paused member and in duels. Checkouts take turns."""

import argparse
import csv
import random
import subprocess
import tempfile
from pathlib import Path

PER_SECOND = 500
SECONDS = {"warm-up": 2, "calm": 3, "5% loss": 3, "20% loss": 12, "paused": 3, "duel": 2}
REST_MS = 1500


def faults(case: str, from_ms: int, until_ms: int, folder: Path) -> list[list[object]]:
    def names(file: str, column: str) -> list[str]:
        with open(folder / file) as rows:
            return [row[column] for row in csv.DictReader(rows)]

    if case == "paused":
        node = "node:" + names("nodes.csv", "node")[0]
        return [[from_ms, "pause", node], [until_ms, "resume", node]]
    if case.endswith("loss"):
        servers = "|".join("server:" + name for name in names("servers.csv", "server"))
        percent = case.split("%")[0]
        cuts: list[list[object]] = [
            [from_ms, "cut", a, "", "", "", percent, b] for a, b in ((servers, "nodes:all"), ("nodes:all", servers))
        ]
        return [*cuts, [until_ms, "heal", "all"]]
    return []


def write_events(folder: Path, seed: int) -> dict[str, str]:
    """Returns each volume's case."""
    draw = random.Random(seed)
    with open(folder / "volumes.csv") as file:
        volumes = list(csv.DictReader(file))
    events: list[list[object]] = []
    cases = {}
    at_ms = 0
    for case, seconds in SECONDS.items():
        events += faults(case, at_ms, at_ms + 1000 * seconds + REST_MS - 200, folder)
        for _ in range(seconds * PER_SECOND):
            volume = volumes.pop()
            cases[volume["volume"]] = case
            due_ms = round(at_ms + 100 + 1000 * seconds * draw.random(), 3)
            for copy in draw.sample(["primary", "secondary"], 2 if case == "duel" else 1):
                events.append([due_ms, "promote", volume["volume"], volume[copy], 1])
        at_ms += 1000 * seconds + REST_MS
    with open(folder / "events.csv", "w") as file:
        file.write("at_ms,action,target,server,epoch,key,expect,value\n")
        csv.writer(file).writerows(sorted(events, key=lambda event: float(str(event[0]))))
    return cases


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkouts", type=Path, nargs="+")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    launchers = [checkout.resolve() / "tidepool" for checkout in options.checkouts]
    for seed in range(1, options.runs + 1):
        with tempfile.TemporaryDirectory() as scratch:
            folder, history = Path(scratch, "workload"), Path(scratch, "history.csv")
            sizes = ["--nodes=9", "--servers=300", "--volumes=13000", f"--seed={seed}"]
            subprocess.run([launchers[0], "workload", "storm", folder, *sizes], check=True, capture_output=True)
            cases = write_events(folder, seed)
            for launcher in launchers:
                subprocess.run([launcher, "replay", folder, "--history", history], check=True, capture_output=True)
                subprocess.run([launcher, "verify", folder, history], check=True, capture_output=True)
                waits: dict[str, list[float]] = {case: [] for case in SECONDS}
                with open(history) as file:
                    for row in csv.DictReader(file):
                        answered = row["outcome"] in ("ok", "refused")
                        wait = (int(row["end_us"]) - int(row["due_us"])) / 1e3 if answered else float("inf")
                        waits[cases[row["volume"]]].append(wait)
                print(launcher.parent.name, "p50/p90/p99:", end="")
                for case, each in list(waits.items())[1:]:
                    print(
                        f" {case}", "/".join(f"{sorted(each)[len(each) * p // 100]:.1f}" for p in (50, 90, 99)), end=";"
                    )
                print(flush=True)


if __name__ == "__main__":
    main()
