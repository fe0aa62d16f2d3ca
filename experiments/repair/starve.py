#!/usr/bin/env python3
"""Plays a stretch of a chaos workload beside busy loops, and counts the volumes that are truly lost.

The loops and the load end with the faults. After a rest it gives any vouch that `status` asks for, and reads every volume.
Run it from the project's root, under taskset:

    starve.py WORKLOAD FROM_S TO_S LOOPS OUT
"""

import csv
import json
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

UNDONE_BY = {"kill": "restart", "power-loss": "restart", "pause": "resume", "drain": "undrain"}
REST_S = 30
VOUCH_S = 15
READS_PER_S = 500


def cut(source, from_ms, to_ms):
    """The events of the stretch, without the ends of faults that began before it, and with those of faults that outlast it."""
    undo, imaged, rows = {}, set(), []
    with (source / "events.csv").open() as file:
        events = list(csv.reader(file))
    for at, action, target, *rest in events[1:]:
        if not from_ms <= float(at) < to_ms:
            continue
        if action in UNDONE_BY:
            undo[UNDONE_BY[action], target] = True
        elif action == "snapshot":
            imaged.add(target)
        elif action.startswith("restart") or action in UNDONE_BY.values():
            if not undo.pop((action.split("-")[0], target), False):
                continue
            action = "restart" if action == "restart-old" and target not in imaged else action
        rows.append([float(at) - from_ms, action, target, *rest])
    end = to_ms - from_ms
    rows += [[end, action, target, *[""] * 5] for action, target in [*undo, ("heal", "all"), ("thaw-discovery", "all")]]
    rows.append([end, "slow-disk", "nodes:all", "", "", "", "", "0"])
    with (source / "volumes.csv").open() as file:
        for i, (volume, primary, _) in enumerate(list(csv.reader(file))[1:]):
            rows.append([end + 1000 * (REST_S + VOUCH_S + i / READS_PER_S), "read", volume, primary, *[""] * 4])
    return [events[0], *([f"{row[0]:.3f}", *row[1:]] for row in rows)]


def status(cluster):
    command = ["./tidepool", "status", "--cluster", cluster]
    text = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    print(text.partition("\n")[0], flush=True)
    return text


def main():
    source, out = Path(sys.argv[1]), Path(sys.argv[5]).resolve()
    from_s, to_s, loops = map(int, sys.argv[2:5])
    shutil.copytree(source, out / "work")
    (out / "scratch").mkdir()
    with (out / "work/events.csv").open("w") as file:
        csv.writer(file).writerows(cut(source, 1000 * from_s, 1000 * to_s))
    history = out / "run.csv"
    command = [
        "./tidepool",
        "replay",
        out / "work",
        "--history",
        history,
        "--scratch",
        out / "scratch",
        "--trace-seats",
    ]
    with (out / "replay.log").open("w") as log:
        replay = subprocess.Popen(command, stdout=log, stderr=log)
    while "playing" not in (out / "replay.log").read_text():
        if replay.poll() is not None:
            sys.exit(f"the replay ended: see {out}/replay.log")
        time.sleep(0.2)
    began = time.monotonic()
    busy = [subprocess.Popen(["timeout", str(to_s - from_s), "sh", "-c", "while :; do :; done"]) for _ in range(loops)]
    for loop in busy:
        loop.wait()
    time.sleep(began + to_s - from_s + REST_S - time.monotonic())
    cluster = next((out / "scratch").glob("*/cluster"))
    text = status(cluster)
    (out / "status.txt").write_text(text)
    for words in re.findall(r"^\s*tidepool (vouch .*)$", text, re.MULTILINE):
        subprocess.run(["./tidepool", *words.split(), "--cluster", cluster], check=False)
    replay.wait()

    counts = {"operations": 0, "failed": 0, "unread": 0}
    with history.open() as file:
        rows = list(csv.DictReader(file))
    last_fault_us = min(int(row["due_us"]) for row in rows) + 1_000_000 * (to_s - from_s + 1)
    for row in rows:
        final = int(row["due_us"]) > last_fault_us
        counts["operations"] += not final
        counts["unread" if final else "failed"] += row["outcome"] not in {"ok", "refused"}
    print(json.dumps(counts | {"load": round(os.getloadavg()[0])}))


main()
