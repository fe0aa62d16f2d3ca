#!/usr/bin/env python3
"""Plays a workload once, verifies it, and prints each wave's waits before and after sending.

With --perf it also prints who had the cores during the largest wave. That needs Linux's perf, and root.
"""
import argparse
import bisect
import collections
import csv
import os
import subprocess
import sys
import tempfile
from pathlib import Path

HERTZ = 499
WAVE_GAP_US = 20_000
Row = dict[str, str]
Sample = collections.namedtuple("Sample", "at thread kind in_kernel symbol")


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * share))] if values else 0


def waits(rows: list[Row], since: str = "due_us", until: str = "end_us") -> list[float]:
    answered = ("ok", "refused")
    return [(int(r[until]) - int(r[since])) / 1e3 if r["outcome"] in answered else float("inf") for r in rows]


def describe(rows: list[Row]) -> str:
    unsent, sent = waits(rows, until="start_us"), waits(rows, since="start_us")
    return (
        f"{len(rows)} in {(int(rows[-1]['due_us']) - int(rows[0]['due_us'])) // 1000} ms:"
        f" p50 {quantile(waits(rows), .5):.1f} p99 {quantile(waits(rows), .99):.1f} max {max(waits(rows)):.0f}"
        f" unsent {quantile(unsent, .99):.0f} sent {quantile(sent, .99):.0f}"
        f" tries {sum(int(r['attempts']) for r in rows) / len(rows):.2f}"
    )


def waves_of(promotes: list[Row]) -> list[list[Row]]:
    waves = [[promotes[0]]]
    for row in promotes[1:]:
        if int(row["due_us"]) - int(waves[-1][-1]["due_us"]) > WAVE_GAP_US:
            waves.append([])
        waves[-1].append(row)
    return waves


def kind_of(name: str, pid: int, replay: int, nodes: set[int]) -> str:
    if pid != replay and pid not in nodes:
        return "idle" if pid == 0 else "host"
    roles = {
        "Compiler": "jit",
        "ZWorker": "gc",
        "GC Thr": "gc",
        "VM Thr": "gc",
        "repl": "replies",
        "sync": "sync",
        "writ": "write",
        "node-": "loop",
        "tidepool-cli": "loop",
        "java": "main",
    }
    return ("gen." if pid == replay else "node.") + next((v for k, v in roles.items() if k in name), name[:13])


def read_samples(data: Path, replay: int, nodes: set[int]) -> list[Sample]:
    text = subprocess.run(
        ["perf", "script", "-i", data, "-F", "comm,pid,tid,time,ip,sym"], capture_output=True, text=True, check=True
    ).stdout
    samples = []
    for line in text.splitlines():
        ids, at, address, symbol = (line[16:].split(None, 3) + [""])[:4]
        pid, thread = map(int, ids.split("/"))
        samples.append(
            Sample(
                float(at[:-1]),
                thread,
                kind_of(line[:16].strip(), pid, replay, nodes),
                address.startswith("ffff"),
                symbol,
            )
        )
    return sorted(samples)


def print_profile(samples: list[Sample], wave: list[Row], symbols: int, kinds: list[str]) -> None:
    """The wave is taken to be the stretch of its length in which the generator's loops ran most."""
    length = (quantile([int(r["end_us"]) for r in wave], 0.99) - int(wave[0]["due_us"])) / 1e6
    busy = [s.at for s in samples if s.kind == "gen.loop"]
    start = busy[max(range(len(busy)), key=lambda i: bisect.bisect(busy, busy[i] + length) - i)]
    within = [s for s in samples if start <= s.at < start + length and s.kind != "idle"]
    us = 1e6 / HERTZ / len(wave)
    print(
        f" {length * 1e3:.0f} ms, {len(within) / HERTZ / length:.1f} cores; us for each (of that, kernel):",
        *(
            f"{kind} {count * us:.0f}({sum(s.in_kernel for s in within if s.kind == kind) * us:.0f})"
            for kind, count in collections.Counter(s.kind for s in within).most_common()
            if count * us >= 1
        ),
    )
    for kind in ("gen.loop", "node.loop"):
        threads = collections.Counter(s.thread for s in within if s.kind == kind)
        print(f" {kind} ms:", *(round(count * 1e3 / HERTZ) for _, count in threads.most_common()))
    for kind in kinds:
        top = collections.Counter(s.symbol for s in within if s.kind.startswith(kind)).most_common(symbols)
        print(f" {kind}:", *(f"{short(symbol)} {count * us:.1f}," for symbol, count in top))


def short(symbol: str) -> str:
    return ".".join(symbol.split("(")[0].split(" ")[-1].split(".")[-2:])[:36]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--op", default="promote", help="the operation to describe")
    parser.add_argument("--perf", action="store_true")
    parser.add_argument("--symbols", type=int, default=0, help="how many of the hottest methods to name")
    parser.add_argument("--of", default="gen.loop,node.loop", help="in which threads")
    options = parser.parse_args()
    launcher = options.checkout.resolve() / "tidepool"
    with tempfile.TemporaryDirectory() as folder:
        history, data = Path(folder, "history.csv"), Path(folder, "perf.data")
        replay = subprocess.Popen(
            [launcher, "replay", options.workload, "--history", history, "--scratch", folder],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        notes = []
        while not notes or (notes[-1] and "playing " not in notes[-1]):
            notes.append(replay.stderr.readline())
        if options.perf:
            nodes = set(map(int, subprocess.check_output(["pgrep", "-x", "java", "-P", str(replay.pid)]).split()))
            with open(options.workload / "events.csv") as events:
                seconds = max(float(r["at_ms"]) for r in csv.DictReader(events) if r["action"] == options.op) / 1e3 + 1
            cores = ",".join(map(str, os.sched_getaffinity(0)))
            subprocess.run(
                [
                    "perf",
                    "record",
                    "-q",
                    "-e",
                    "cpu-clock",
                    "-F",
                    str(HERTZ),
                    "-C",
                    cores,
                    "-o",
                    data,
                    "sleep",
                    str(seconds),
                ],
                check=True,
            )
            if options.symbols:
                for process in [
                    subprocess.Popen(["jcmd", str(pid), "Compiler.perfmap"], stdout=subprocess.DEVNULL)
                    for pid in nodes | {replay.pid}
                ]:
                    process.wait()
        notes.append(replay.stderr.read())
        if replay.wait() != 0:
            sys.exit("".join(notes))
        verifier = subprocess.Popen([launcher, "verify", options.workload, history], stdout=subprocess.PIPE, text=True)
        with open(history) as file:
            rows = sorted(csv.DictReader(file), key=lambda r: int(r["due_us"]))
        by_op = {op: [r for r in rows if r["op"] == op] for op in sorted({r["op"] for r in rows})}
        print(options.op, describe(by_op[options.op]))
        waves = waves_of(by_op[options.op])
        for wave in waves if 1 < len(waves) < 8 else []:
            print("  ", describe(wave))
        print(" p99/max:", *(f"{op} {quantile(waits(r), .99):.0f}/{max(waits(r)):.0f}" for op, r in by_op.items()))
        if options.perf:
            print_profile(
                read_samples(data, replay.pid, nodes),
                max(waves, key=len),
                options.symbols,
                options.of.split(",") if options.symbols else [],
            )
        verdict = verifier.communicate()[0]
        print(" verified" if verifier.returncode == 0 else verdict)
        return verifier.returncode


if __name__ == "__main__":
    sys.exit(main())
