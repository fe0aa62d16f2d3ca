#!/usr/bin/env python3
"""Replays a workload with a fault, and prints what the repair cost and what the clients felt of it.

Usage: felt.py TIDEPOOL WORKLOAD [options of `tidepool workload`]

TIDEPOOL is the launcher of the build to measure. Prefix `taskset` to limit the cores. DEATHS, as in DEATHS=5,10,
kills further nodes of the first one's zone so many seconds after it. The repair lasts from the first
swap until every cell is whole, or in a drain until the last swap. Its CPU is that of all nodes from the fault to its
end, less their rate before the fault. Waits are compared with those before the fault, or for promotes after the repair.
"""

import csv
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TICK_S = 1 / os.sysconf("SC_CLK_TCK")


def rows(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def add_deaths(folder, after_s):
    header, *events = list(csv.reader(open(folder / "events.csv", newline="")))
    first = next(event for event in events if event[1] == "kill")
    zones = {node["node"]: node["zone"] for node in rows(folder / "nodes.csv")}
    dead = first[2].removeprefix("node:")
    others = [node for node in zones if zones[node] == zones[dead] and node != dead]
    for node, seconds in zip(others, after_s):
        events.append([str(float(first[0]) + 1000 * seconds), "kill", "node:" + node])
    with open(folder / "events.csv", "w", newline="") as file:
        csv.writer(file).writerows([header, *sorted(events, key=lambda event: float(event[0]))])


def cpu_of_children(parent, seen):
    """Seconds used so far, by the dead too."""
    for task in Path(f"/proc/{parent}/task").glob("*/children"):
        try:
            for child in task.read_text().split():
                fields = Path(f"/proc/{child}/stat").read_text().rsplit(")", 1)[1].split()
                seen[child] = (int(fields[11]) + int(fields[12])) * TICK_S
        except OSError:
            pass
    return sum(seen.values())


def start_replay(launcher, folder, *options):
    """Returns the process once it plays the first event. If it ends before that, exits with its log."""
    command = [launcher, "replay", folder, "--history", folder / "run.csv", *options]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    log = ""
    while "playing" not in log:
        line = process.stderr.readline()
        log += line or sys.exit(log)
    return process


def replay(launcher, folder):
    """Returns the nodes' CPU time, by seconds since the first event."""
    process = start_replay(launcher, folder)
    samples, seen, start = [], {}, time.monotonic()
    while process.poll() is None:
        samples.append((time.monotonic() - start, cpu_of_children(process.pid, seen)))
        time.sleep(0.1)
    return samples


def p99_ms(history, promotes, start_s, end_s):
    waits = sorted(
        (int(row["end_us"]) - int(row["due_us"])) / 1000 if row["outcome"] in ("ok", "refused") else float("inf")
        for row in history
        if (row["op"] == "promote") == promotes and start_s <= int(row["due_us"]) / 1e6 < end_s
    )
    return f"{waits[len(waits) * 99 // 100]:.1f}" if waits else "-"


def report(folder, samples):
    history, faults = rows(folder / "run.csv"), rows(folder / "run.faults.csv")
    fault_s = int(faults[0]["due_us"]) / 1e6
    undone_s = min((int(row["due_us"]) / 1e6 for row in faults if row["action"] in ("undrain", "heal")), default=1e9)
    health = [row for row in rows(folder / "run.health.csv") if fault_s < int(row["at_us"]) / 1e6 < undone_s]
    times = [int(row["at_us"]) / 1e6 for row in health]
    swaps = [int(row["swaps"]) for row in health]
    short = [any(int(row[key]) for key in row if key.startswith("healthy") and key != "healthy_7") for row in health]
    if not any(swaps):
        print(f"no swap; p99 of promotes {p99_ms(history, True, 0, undone_s)} ms")
        return
    first = max(0, next(i for i, count in enumerate(swaps) if count) - 1)
    last = max(i for i in range(len(health)) if short[i]) + 1 if any(short) else swaps.index(max(swaps))
    ended = last < len(health)
    last = min(last, len(health) - 1)
    start_s, end_s, calm_s = times[first], times[last], fault_s / 3

    def cpu(at_s):
        return min(samples, key=lambda sample: abs(sample[0] - at_s))[1]

    rate = (cpu(fault_s) - cpu(calm_s)) / (fault_s - calm_s)
    cost_ms = (cpu(end_s + 0.5) - cpu(fault_s) - rate * (end_s + 0.5 - fault_s)) * 1000 / swaps[last]
    print(
        f"{swaps[last]} swaps {'in' if ended else 'NOT ENDED in'} {start_s - fault_s:.1f}-{end_s - fault_s:.1f} s,"
        f" {cost_ms:.2f} ms each over {rate:.1f} cores;"
        f" p99 others {p99_ms(history, False, calm_s, fault_s)} -> {p99_ms(history, False, start_s, end_s)}"
        f" (after {p99_ms(history, False, end_s, end_s + 8)}),"
        f" promotes {p99_ms(history, True, end_s, undone_s)} -> {p99_ms(history, True, start_s, end_s)} ms;"
        f" {sum(row['outcome'] not in ('ok', 'refused') for row in history)} unanswered,"
        f" at most {max(int(row['silent_nodes']) for row in health)} silent"
    )


def main(launcher, workload, *options):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        subprocess.run([launcher, "workload", workload, folder, *options], check=True, stdout=subprocess.DEVNULL)
        if "DEATHS" in os.environ:
            add_deaths(folder, [float(seconds) for seconds in os.environ["DEATHS"].split(",")])
        report(folder, replay(launcher, folder))
        subprocess.run([launcher, "verify", folder, folder / "run.csv"], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
