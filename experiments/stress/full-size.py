#!/usr/bin/env -S python3 -B
"""Plays one of the benchmark's large cases, with counters. It needs 32 cores and 100 GB; SMALL=1 is a first try.

usage: full-size.py zone-waves|zone-power|stale-drain|six-deaths
"""
import collections
import math
import os
import sys
import time

from rig import Run, SEED, conclude, percentile, scratch, tidepool, tries, unanswered, waits

case, small = sys.argv[1], os.environ.get("SMALL")
options = {"stale-drain": ["--spread-ms=20000"]}.get(case, [])
if case in ("stale-drain", "six-deaths"):
    options.append("--nodes=18" if small else "--nodes=126")
work = scratch()
tidepool("workload", case, work, "--seed", SEED, *options, *([] if small else ["--full"]))
run = Run(work).finish()

print(case, run.note("started"), run.note("created"), sep="; ")
for op in ("promote", "attach", "check", "read", "put"):
    rows = [row for row in run.rows if row.op == op]
    if rows:
        lost = [row for row in rows if row.wait == math.inf]
        print(
            f"{op}: {waits(rows)}; tries {tries(rows):.1f}, redirected {sum(r.redirects > 0 for r in rows)}, unsent p99 "
            f"{percentile([r.start - r.due for r in rows], 99):.0f}"
            + (
                f"; lost with a hint {sum(r.hints > 0 for r in lost)}, unknown {sum(r.outcome == 'unknown' for r in lost)}"
                if lost
                else ""
            )
        )
end = max(row.due for row in run.rows)
step = 5000 if end < 70_000 else 10_000
spans = collections.defaultdict(list)
for row in run.rows:
    spans[int(row.due // step) * step].append(row.wait)
health = run.health()
print("s: calls(k) p99(ms) unanswered | cores of nodes,callers | datagrams(k) dropped(k) | short cells(k)")
for start, each in sorted(spans.items()):
    used = run.usage(start, start + step)
    short = [
        h["healthy_6"] + h["healthy_5"] + h["healthy_4"] + h["healthy_3_or_fewer"]
        for h in health
        if h["at_us"] < (start + step) * 1000
    ]
    print(
        f"{start // 1000}: {len(each) // 1000} {percentile(each, 99):.0f} {each.count(math.inf)} | {used.nodes / used.seconds:.0f},"
        f"{used.callers / used.seconds:.0f} | {used.sent // 1000} {used.dropped // 1000} | {short[-1] // 1000}"
    )
print(
    f"swaps {max(h['swaps'] for h in health)}; most cells with 4 members {max(h['healthy_4'] for h in health)}, with fewer "
    f"{max(h['healthy_3_or_fewer'] for h in health)}; the host took {run.usage(0, end).stolen:.0f} s; {time.monotonic() - run.began:.0f} s in all"
)
conclude(
    [run],
    f"{case}: {unanswered(run.rows)} of {len(run.rows)} unanswered; promotes {waits([r for r in run.rows if r.op == 'promote'])}",
)
