#!/usr/bin/env -S python3 -B
"""What real agents cost the nodes: at their start, at rest, while they follow their servers, and while a rack of nodes is silent.

usage: agents.py [AGENTS [NODES]]     Each agent's server has 100 copies, and each node 5,000 seats. An agent needs 110 MB.
"""
import signal
import socket

import atexit
import collections
import json
import math
import os
import subprocess
import sys
import threading
import time

from rig import Cluster, Plan, TIDEPOOL, datagrams, hottest, profile, resident_mib, scratch

agents, nodes = [int(n) for n in sys.argv[1:]] + [150, 24][len(sys.argv) - 1 :]
WINDOW = int(os.environ.get("WINDOW", 30))
volumes = nodes * 5000 // 7
plan = Plan(racks=2, nodes_a_rack=nodes // 6, servers_a_rack=math.ceil(volumes / 50 / 6))
plan.spread(volumes)
work = plan.write(scratch())
cluster = Cluster(plan, work, "--max-volumes", 30_000, "--no-rehearsal")
cluster.tidepool("create", "--csv", work / "volumes.csv")
servers = plan.random.sample([name for name, rack in plan.rack_of.items() if rack != "z1-r1"], agents)
cluster.tidepool("credential", "issue", "server", *servers, "--days", 30, "--out", work)
silent = plan.nodes_in("z1-r1")
awake = [node[0] for node in plan.nodes if node[0] not in silent]


def counters():
    return sum((cluster.metrics(node) for node in awake[::4]), collections.Counter())


def measure(what, work=lambda: time.sleep(WINDOW)):
    """Means of the nodes that are never paused. Only their loops count, and not their compilers or gateways."""
    counted = counters()
    time.sleep(1)
    cpu, sent, began = cluster.cpu("node"), datagrams()[0], time.monotonic()
    work()
    seconds, now = time.monotonic() - began, cluster.cpu("node")
    share, rate = sum(now[node] - cpu[node] for node in awake) / len(awake) / seconds, (datagrams()[0] - sent) / seconds
    kinds = [
        (name, n / len(awake[::4]) / (seconds + 1))
        for name, n in (counters() - counted).most_common()
        if name.startswith("requests_total") and "heartbeat" not in name
    ]
    print(
        f"{what}, {seconds:.0f} s: a node uses {share * 100:.2f}% of a core; {rate:.0f} datagrams a second in all; a node's requests a second: "
        + ", ".join(f"{' '.join(name.split(chr(34))[1::2]).replace(' served', '')} {n:.1f}" for name, n in kinds[:7]),
        flush=True,
    )
    return share


def start():
    for batch in range(0, agents, 10):
        for name in servers[batch : batch + 10]:
            rack = plan.rack_of[name]
            process = subprocess.Popen(
                [
                    TIDEPOOL,
                    "agent",
                    "--server",
                    name,
                    "--data",
                    work / name,
                    "--cluster",
                    work / f"{name}.credential",
                    "--zone",
                    plan.zone[rack],
                    "--rack",
                    rack,
                    "--no-rehearsal",
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            atexit.register(process.kill)
            started.append(process)
        while not all((work / name / "agent.sock").exists() for name in servers[batch : batch + 10]):
            time.sleep(0.1)


def follow(name):
    stream = socket.socket(socket.AF_UNIX)
    stream.connect(str(work / name / "agent.sock"))
    stream.sendall(f"GET /v1/follow?server={name} HTTP/1.1\r\nHost: agent\r\n\r\n".encode())
    for line in stream.makefile():
        if line.startswith("{"):
            item = json.loads(line)
            if item.get("kind") == "held":
                held[name].add(item["volume"])
            else:
                state[name] = item.get("kind") or item["outcome"]


def follow_all():
    for name in servers:
        threading.Thread(target=follow, args=(name,), daemon=True).start()
    deadline = time.monotonic() + 60
    while list(state.values()).count("current") < agents and time.monotonic() < deadline:
        time.sleep(0.1)


def signal_silent(number):
    for node in silent:
        os.kill(cluster.pids()[node], number)


started, held, state = [], collections.defaultdict(set), {}
atexit.register(signal_silent, signal.SIGCONT)
for _ in range(2):
    counters()
time.sleep(10)
idle = measure("no agents", lambda: time.sleep(15))
signal_silent(signal.SIGSTOP)
time.sleep(8)
alone = measure(f"no agents, {len(silent)} nodes are silent", lambda: time.sleep(12))
signal_silent(signal.SIGCONT)
time.sleep(5)
measure("they start", start)
print(f"an agent holds {sum(resident_mib(process.pid) for process in started) / agents:.0f} MiB")
measure("their first half minute")
measure("they open their streams", follow_all)
time.sleep(10)
following = measure("they follow")
signal_silent(signal.SIGSTOP)
measure("the rack falls silent", lambda: time.sleep(25))
troubled = measure(f"{len(silent)} nodes are silent")
print("streams:", dict(collections.Counter(state.values())))
if os.environ.get("PROFILE"):
    print(hottest(profile(cluster.pids()[awake[1]], 20, work)))
signal_silent(signal.SIGCONT)
measure("those return", lambda: time.sleep(20))
wrong = sum(held[name] != {volume for volume, *copies in plan.volumes if name in copies} for name in servers)
print(f"streams that named other volumes than their server's: {wrong}")
print(
    f"CPU of all nodes for 1,000 following agents, in cores: {(following - idle) * nodes * 1000 / agents:.2f}, "
    f"and {(troubled - alone) * len(awake) * 1000 / agents:.2f} while {len(silent)} nodes are silent"
)
sys.exit(1 if wrong else 0)
