#!/usr/bin/env -S python3 -B
"""Times create, status, list, backup and a restore into a new cluster of 9 nodes, and compares the two lists.

usage: restore.py [VOLUMES]
"""
import json
import math
import os
import subprocess
import sys
import time

from rig import Cluster, Plan, TIDEPOOL, scratch

volumes = int(sys.argv[1]) if sys.argv[1:] else 400_000
plan = Plan(racks=1, servers_a_rack=math.ceil(volumes / 150))
plan.spread(volumes)
work, seconds = scratch(), {}


def timed(cluster, *command):
    began, cpu = time.monotonic(), sum(cluster.cpu().values())
    with open(work / "out.txt", "w") as out:
        process = subprocess.Popen(
            [TIDEPOOL, *map(str, command), "--cluster", cluster.file], stdout=out, stderr=subprocess.DEVNULL
        )
    _, status, used = os.wait4(process.pid, 0)
    seconds[command[0]] = time.monotonic() - began
    print(
        f"{command[0]}: exit {os.waitstatus_to_exitcode(status)} after {seconds[command[0]]:.1f} s; its CPU {used.ru_utime + used.ru_stime:.0f} s, "
        f"the nodes' {sum(cluster.cpu().values()) - cpu:.0f} s; its memory {used.ru_maxrss // 1024} MiB",
        flush=True,
    )
    return (work / "out.txt").read_text()


def primaries(listing):
    return {
        volume["name"]: volume["record"]["primary"]
        for page in listing.splitlines()
        for volume in json.loads(page)["volumes"]
    }


old = Cluster(plan, plan.write(work / "old"), "--no-api", "--max-volumes", volumes)
timed(old, "create", "--csv", work / "old/volumes.csv")
timed(old, "status")
timed(old, "backup", work / "all.tpb")
old.down()
new = Cluster(plan, plan.write(work / "new"), "--no-api", "--max-volumes", volumes)
timed(new, "restore", work / "all.tpb", "--trust-records")
listing = timed(new, "list", "--json")
try:
    same = primaries(listing) == {name: primary for name, primary, _ in plan.volumes}
except KeyError:
    sys.exit(listing[:300])
print("every volume is back with its primary" if same else "THE LISTS DIFFER")
print(
    "volumes a second:", ", ".join(f"{name} {volumes / took:.0f}" for name, took in seconds.items() if name != "status")
)
sys.exit(0 if same else 1)
