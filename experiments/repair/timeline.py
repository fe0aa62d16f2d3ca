#!/usr/bin/env python3
"""Replays a workload, and prints its course: the waits, the swaps, and the cores that the player and the nodes used.

Usage: timeline.py TIDEPOOL SECONDS_PER_ROW WORKLOAD [options of `tidepool workload`]

TIDEPOOL is the launcher of the build to measure. Waits are in ms. `unsent` is the longest wait in the player, and
`tries` the mean attempts, redirects and hints. Only the rows with a wait of FROM_MS (default 0) or more are printed.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from felt import TICK_S, cpu_of_children, rows, start_replay


def replay(launcher, folder):
    """Returns the CPU seconds of the player and of the nodes, by seconds since the first event."""
    process = start_replay(launcher, folder)
    samples, seen, start = {}, {}, time.monotonic()
    while process.poll() is None:
        fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        player = (int(fields[11]) + int(fields[12])) * TICK_S
        samples.setdefault(int(time.monotonic() - start), (player, cpu_of_children(process.pid, seen)))
        time.sleep(0.1)
    return samples


def wait_ms(row):
    return (int(row["end_us"]) - int(row["due_us"])) / 1000 if row["outcome"] in ("ok", "refused") else float("inf")


def describe(history):
    waits = sorted(map(wait_ms, history))
    answered = [wait for wait in waits if wait < float("inf")] or [0]
    lost = f" lost {len(waits) - len(answered)}" if len(answered) < len(waits) else ""
    return f"{len(waits)}: {waits[len(waits) // 2]:.1f}/{waits[len(waits) * 99 // 100]:.1f}/{answered[-1]:.0f}{lost}"


def report(folder, samples, step_s):
    history = rows(folder / "run.csv")
    swaps = {int(row["at_us"]) // 10**6: int(row["swaps"]) for row in rows(folder / "run.health.csv")}
    by_row, by_op = defaultdict(list), defaultdict(list)
    for row in history:
        by_row[int(row["due_us"]) // 10**6 // step_s * step_s].append(row)
        by_op[row["op"]].append(row)
    print("s n: p50/p99/max unsent tries cores swaps")
    for at, ops in sorted(by_row.items()):
        if max(map(wait_ms, ops)) >= float(os.environ.get("FROM_MS", 0)):
            unsent = max(int(row["start_us"]) - int(row["due_us"]) for row in ops) // 1000
            tries = [sum(int(row[column]) for row in ops) / len(ops) for column in ("attempts", "redirects", "hints")]
            cores = [(b - a) / step_s for a, b in zip(samples.get(at, ()), samples.get(at + step_s, ()))]
            figures = ["/".join(f"{each:.1f}" for each in group) for group in (tries, cores)]
            print(at, describe(ops), unsent, *figures, swaps.get(at + step_s, 0) - swaps.get(at, 0))
    for op in ("promote", "attach", "check", "read"):
        if by_op[op]:
            print(op, describe(by_op[op]))


def main():
    launcher, step_s, name, *options = sys.argv[1:]
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch) / "workload"
        subprocess.run([launcher, "workload", name, folder, *options], check=True, stdout=subprocess.DEVNULL)
        report(folder, replay(launcher, folder), int(step_s))
        subprocess.run([launcher, "verify", folder, folder / "run.csv"], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
