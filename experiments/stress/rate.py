#!/usr/bin/env -S python3 -B
"""Steady load and floods on 9 nodes that have two cores to themselves. The callers have credentials, and the other cores.

usage: rate.py STEP...     A step is KIND:RATE[:SECONDS[:REST]], such as put:3000, check:12000 or put:40000:10:25
Kinds: put, check, mixed (20% puts), zipf (puts by Zipf's law), zipfmixed, noisy (puts from one server).
Beside all steps, 50 volumes a second fail over, and bystanders ask 200 times a second.
"""
import math
import os
import sys

from rig import Plan, Run, conclude, hottest, pin, profile, scratch, tries, waits

plan = Plan(racks=1, servers_a_rack=int(os.environ.get("SERVERS", 600)) // 3)
loaded, quiet = plan.spread(20_000), plan.spread(2000)
noisy = [plan.volume("s1", plan.peer_of("s1")) for _ in range(100)]
steps, at = [], 500
for step in ["mixed:2000:3:0", "put:2000:4:2", *sys.argv[1:]]:
    kind, *numbers = step.split(":")
    rate, seconds, rest = [*map(int, numbers)] + [8, 2][len(numbers) - 1 :]
    for due in plan.arrivals(at, at + seconds * 1000, rate):
        volume = (
            plan.random.choice(noisy)
            if kind == "noisy"
            else loaded[int((len(loaded) + 1) ** plan.random.random()) - 1]
            if kind.startswith("zipf")
            else plan.random.choice(loaded)
        )
        if kind == "check":
            plan.add(due, "check", volume[0], volume[1], 1)
        else:
            plan.mixed(due, volume, 0.2 if kind.endswith("mixed") else 1)
    steps.append((step, rate, at, at + seconds * 1000, at + (seconds + rest) * 1000))
    at = steps[-1][-1]
plan.traffic(0, at, 200, [volume for volume in quiet if volume[1] != "s1"])
for due in plan.arrivals(0, at, 50):
    name, _, secondary = plan.spread(1)[0]
    plan.add(due, "promote", name, secondary, 1)

run = Run(plan.write(scratch()))
run.wait_until(-300)
cores = sorted(os.sched_getaffinity(0))
for pid in run.nodes().values():
    pin(pid, cores[:2])
pin(run.process.pid, cores[2:])
recording = None
if os.environ.get("PROFILE"):
    run.wait_until(steps[-1][2] - 2000)
    recording = profile(run.nodes()["n2"], (steps[-1][3] - steps[-1][2]) / 1000, run.folder)
run.finish()

others = {volume[0] for volume in quiet}
load = [row for row in run.rows if row.op != "promote" and row.volume not in others]
figures = []
for step, rate, start, end, rested in steps[2:]:
    rows = [row for row in load if start <= row.due < end]
    answered = [row for row in load if start <= row.end < end and row.wait < math.inf]
    good, used = len(answered) * 1000 / (end - start), run.usage(start, end)
    bystanders = [row for row in run.between(start, rested) if row.volume in others]
    late = [row.due for row in bystanders if row.wait > 100]
    print(
        f"{step}: {good:.0f} answers a second, {sum(row.wait <= 1000 for row in answered) * 1000 / (end - start):.0f} within 1 s; {waits(rows)}; "
        f"{tries(rows):.1f} tries; unknown {sum(row.outcome == 'unknown' for row in rows)}, failed with no hint "
        f"{sum(row.outcome == 'failed' and not row.hints for row in rows)}\n"
        f"    {used}; the nodes' CPU for an answer {used.nodes / used.seconds / max(1, good) * 1e6:.0f} us, a caller's {used.callers / used.seconds / max(1, good) * 1e6:.0f}\n"
        f"    promotes {waits(run.between(start, rested, 'promote'))}; bystanders {waits(bystanders)}; "
        f"the last to wait 100 ms came {(max(late, default=end) - end) / 1000:.1f} s after the end"
    )
    figures.append(f"{step} {good:.0f}")
if recording:
    print(hottest(recording))
conclude([run], "answers a second on two cores: " + ", ".join(figures))
