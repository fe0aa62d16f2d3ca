#!/usr/bin/env -S python3 -B
"""Large writes force checkpoints on 7 large nodes, while volumes fail over.

usage: checkpoint.py [VOLUMES]     Each node has a seat of every volume. A million need 8 GB of memory and of disk.
"""
import re
import sys

from rig import Plan, Run, conclude, scratch, waits

volumes, END = int(sys.argv[1]) if sys.argv[1:] else 1_000_000, 100_000
plan = Plan(racks=1, servers_a_rack=200)
del plan.nodes[7:]
every = plan.spread(volumes)
for at in plan.arrivals(5000, END, 700):
    name, primary, _ = plan.random.choice(every[:500])
    plan.add(at, "put", name, primary, 1, "k", "", plan.value(4000))
plan.traffic(0, END, 200, every[500:5000])
for at, (name, _, secondary) in zip(plan.arrivals(0, END, 200), every[5000:]):
    plan.add(at, "promote", name, secondary, 1)
work = plan.write(scratch())
run = Run(work, {"TIDEPOOL_NODE_JAVA_OPTS": f"-Xmx1g -Xlog:gc:file={work}/gc-%p.log"})
sizes = []
for at in range(0, END, 1000):
    run.wait_until(at)
    sizes.append(len(list(run.cluster().parent.glob("n2.*/data/segment-*"))))
pauses = [float(ms) for log in work.glob("gc-*.log") for ms in re.findall(r"Pause Full.* ([\d.]+)ms", log.read_text())]
run.finish()
print(run.note("created"))
for at in range(0, END, 10_000):
    print(
        f"from {at // 1000} s: n2's log has {sizes[at // 1000]} to {sizes[at // 1000 + 9]} MiB; promotes {waits(run.between(at, at + 10_000, 'promote'))}; "
        f"puts {waits(run.between(at, at + 10_000, 'put'))}"
    )
print(f"{len(pauses)} full collections since the start, the longest of {max(pauses, default=0):.0f} ms")
conclude(
    [run],
    f"n2's log shrank {sum(b < a - 50 for a, b in zip(sizes, sizes[1:]))} times; promotes {waits(run.between(5000, END, 'promote'))}",
)
