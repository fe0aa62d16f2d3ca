#!/usr/bin/env python3
"""Writes the workloads of journal/fewer-rounds.md, on 9 nodes.

usage: cases.py TIDEPOOL DIR writers N     N servers write one volume 1,000 times a second, while its primary attaches
       cases.py TIDEPOOL DIR loss BYTES    1,000 volumes with so many bytes of keys fail over at 10% loss
"""
import csv
import random
import subprocess
import sys

tidepool, folder, case, size = *sys.argv[1:4], int(sys.argv[4])
subprocess.run([tidepool, "workload", "storm", folder, "--nodes=9", "--volumes=2000"], check=True, capture_output=True)
with open(folder + "/volumes.csv") as rows:
    volumes = [row for row in csv.DictReader(rows) if row["secondary"]]
with open(folder + "/servers.csv") as rows:
    servers = [row["server"] for row in csv.DictReader(rows)]
rng = random.Random(1)
events = []

if case == "writers":
    hot, primary = volumes[0]["volume"], volumes[0]["primary"]
    writers = [server for server in servers if server != primary][:size]
    for i in range(4000):  # Warms the code up.
        volume = rng.choice(volumes[1:])
        events.append([i, "put", volume["volume"], volume["primary"], 1, "k", "", f"v{i}"])
    events.append([0, "put", hot, primary, 1, "k", "", "v"])
    events += [[3000, "read", hot, writer] for writer in writers]
    for i in range(8000):
        events.append([rng.uniform(4000, 12000), "cas", hot, rng.choice(writers), "", "k", "v", "v"])
    for epoch in range(1, 4):
        events.append([3000 + 2500 * epoch, "attach", hot, primary, "", "", "", servers[-epoch]])
else:
    for i, volume in enumerate(volumes[:1000]):
        value = f"v{i}".ljust(size, "x")
        events.append([3 * i, "put", volume["volume"], volume["primary"], 1, "k", "", value])
        events.append([5000 + 5 * i, "promote", volume["volume"], volume[rng.choice(["primary", "secondary"])], 1])
    everyone = "|".join("server:" + server for server in servers)
    events.append([4500, "cut", everyone, "", "", "", 10, "nodes:all"])
    events.append([4500, "cut", "nodes:all", "", "", "", 10, everyone])

with open(folder + "/events.csv", "w") as out:
    out.write("at_ms,action,target,server,epoch,key,expect,value\n")
    for event in sorted(events, key=lambda event: event[0]):
        csv.writer(out, lineterminator="\n").writerow([f"{event[0]:.3f}"] + (event[1:] + [""] * 7)[:7])
