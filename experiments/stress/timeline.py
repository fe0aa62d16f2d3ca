#!/usr/bin/env -S python3 -B
"""Plays a workload, and prints for each stretch of it what was due, how that ended, the CPU, and two nodes' requests.

usage: timeline.py WORKLOAD [STEP_MS]     such as a zone's death on four cores, at the load of a core of the full size:

  ./tidepool workload zone-waves /tmp/w --trim --volumes 250000 --servers 5000 --nodes 12 --rate 250 --warmup-ms 4000
"""
import collections
import csv
import shutil
import sys
from pathlib import Path

from rig import Run, conclude, percentile, scratch, tries, unanswered, waits

source, step = Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 3000
work = Path(shutil.copytree(source, scratch(), dirs_exist_ok=True))
with open(work / "events.csv") as file:
    events = [(float(row["at_ms"]), row["action"], row["target"]) for row in csv.DictReader(file)]
with open(work / "nodes.csv") as file:
    first = {row["zone"]: row["node"] for row in reversed(list(csv.DictReader(file)))}
lost = {target.rpartition("zone:")[2] for _, action, target in events if action in ("cut", "power-loss")}
watched = [node for zone, node in first.items() if zone not in lost][:2]
starts = range(0, int(events[-1][0]) + 2 * step, step)

run, counts = Run(work), []
for start in starts:
    run.wait_until(start)
    try:
        counts.append(run.requests(*watched))
    except (OSError, KeyError, StopIteration):
        counts.append(collections.Counter())
run.finish()

for start, before, after in zip(starts, counts, counts[1:]):
    due = run.between(start, start + step)
    ended = sum(start <= row.end < start + step for row in run.rows)
    print(f"from {start} ms: {ended} ended; {run.usage(start, start + step)}")
    for op, count in collections.Counter(row.op for row in due).most_common(3):
        rows = [row for row in due if row.op == op]
        if count > len(due) / 10:
            print(f"    {op}: {waits(rows)}, {tries(rows):.2f} tries")
    print("    two nodes:", ", ".join(f"{name} {n:.0f}" for name, n in (after - before).most_common(10)))
for op in sorted({row.op for row in run.rows}):
    rows = [row for row in run.rows if row.op == op]
    failed = [row for row in rows if row.outcome not in ("ok", "refused")]
    early = sum(row.end - row.due < 9000 for row in failed)
    print(f"{op}: {waits(rows)}" + (f", {early} of them before their time was up" if failed else ""))
p99 = percentile([row.wait for row in run.rows if row.op == "promote"], 99)
conclude([run], f"unanswered: {unanswered(run.rows)}; the promotes' p99 in ms: {p99:.0f}")
