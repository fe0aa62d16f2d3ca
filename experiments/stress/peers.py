#!/usr/bin/env -S python3 -B
"""Gives a peer the promotes of storm.py, through bench/run. The peer loses no member, and has no attaches.

usage: peers.py zookeeper|etcd CONDITION [OPTION OF bench/run...]     calm, size:N, sync:MS (not etcd) or loss:P
loss needs root and nft, and makes a network namespace of its own.
"""
import os
import re
import subprocess
import sys
import threading

from rig import CORES, Plan, scratch, slow_syncs

system, (condition, _, amount) = sys.argv[1], sys.argv[2].partition(":")
if condition == "loss" and not os.environ.get("OWN_NETWORK"):
    os.execvpe(
        "unshare",
        ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", *sys.argv],
        {**os.environ, "OWN_NETWORK": "1"},
    )
plan = Plan()
first = plan.spread(100_000)[0]
# The pause after this promote leaves time to begin the loss, once the peer's warm-up has ended.
plan.add(0, "promote", first[0], first[2], 1)
plan.storm(
    9000 if condition == "loss" else 1000,
    plan.halved_by("z1-r1", int(amount) if condition == "size" else 1000 * CORES),
    [],
    attach=False,
)
work = plan.write(scratch())
bench = subprocess.Popen(
    [
        "bench/run",
        "--systems",
        system,
        "--zookeeper-cores",
        "0",
        "--cases",
        "storm",
        "--runs",
        "1",
        "--workload",
        work,
        "--out",
        work / "out",
        "--scratch",
        work,
        *sys.argv[3:],
    ],
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
    env={**os.environ, **(slow_syncs(work, int(float(amount) * 1000)) if condition == "sync" else {})},
)
figures = {}
for line in bench.stdout:
    print(line.rstrip()[:200], flush=True)
    figures.update(re.findall(r"storm (p99_ms|max_ms|ungranted) (\S+)", line))
    if condition == "loss" and line.startswith("[") and " create" in line:
        rule = f"table inet lossy {{\nchain in {{\ntype filter hook input priority 0\nnumgen random mod 100 < {amount} drop\n}}\n}}\n"
        # It ends before the benchmark's read-back, whose probes cannot stand it.
        for seconds, text in ((20, rule), (38, "delete table inet lossy\n")):
            threading.Timer(
                seconds,
                lambda text=text: (
                    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True),
                    print("the loss", "ends" if "delete" in text else "begins", flush=True),
                ),
            ).start()
print(f"{system}, {sys.argv[2]}:", ", ".join(f"{name} {value}" for name, value in figures.items()) or "no figure")
sys.exit(bench.wait())
