#!/usr/bin/env python3
"""Runs real nodes into a limit, and prints what goes on working. See journal/limits.md.

From a built checkout, in namespaces of its own:

    unshare --map-root-user --net --pid --mount-proc --kill-child experiments/limits/fill.py CASE

CASE is memory (all heaps are small), disk (all disks are), one (one node of nine has a small heap) or descriptors.
"""
import collections
import concurrent.futures
import http.client
import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
import uuid

CASE = sys.argv[1]
NODES = range(1, 10 if CASE == "one" else 8)
VOLUMES = range(1, 6001)
links = threading.local()
running = {}


def sh(command):
    return subprocess.run(command, shell=True, capture_output=True, text=True).stdout.strip()


def start(n, options=""):
    heap = "-Xmx64m" if CASE == "memory" or (CASE == "one" and n == 7) else ""
    files = "ulimit -n 128;" if CASE == "descriptors" else ""
    running[n] = subprocess.Popen(
        f"{files} TIDEPOOL_JAVA_OPTS='-XX:TieredStopAtLevel=1 {heap}' exec ./tidepool node --name n{n}"
        f" --topology {work}/nodes.csv --data {work}/disk{n}/data {options} >>{work}/n{n}.log 2>&1",
        shell=True,
    )


def call(n, path, body=None, fresh=False):
    if fresh or getattr(links, "node", None) != n:
        links.node, links.open = n, http.client.HTTPConnection(f"127.0.1.{n}", 7400, timeout=15)
    headers = {
        "Authorization": "Bearer " + token,
        "Content-Type": "application/json",
        "Idempotency-Key": f"{time.time():.6f}-{uuid.uuid4().hex}",
    }
    links.open.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
    reply = links.open.getresponse()
    return reply.status, reply.read().decode()


def each(title, operation, volumes, **fields):
    def share(k):
        return [call(k % 7 + 1, "/v1/" + operation, {"volume": f"v{v}", **fields})[0] for v in volumes[k::14]]

    began = time.time()
    with concurrent.futures.ThreadPoolExecutor(14) as pool:
        seen = collections.Counter(status for part in pool.map(share, range(14)) for status in part)
    print(f"{title}: {dict(seen)} in {time.time() - began:.1f} s", flush=True)


def show():
    print(sh(f"./tidepool status | head -n {len(NODES) + 3}"))
    print(
        *(
            line
            for line in call(7, "/metrics", fresh=True)[1].split("\n")
            if line.startswith(("tidepool_limit", "tidepool_full", "tidepool_disk_fault"))
        ),
        sep="\n",
        flush=True,
    )


def crowd():
    held = [socket.create_connection((f"127.0.1.{n}", 7400)) for n in NODES for _ in range(300)]
    time.sleep(2)
    print("open on n7, with 300 connections made:", len(os.listdir(f"/proc/{running[7].pid}/fd")))
    return held


work = tempfile.mkdtemp()
os.environ["TIDEPOOL_CLUSTER"] = work + "/cluster"
sh(f"ip link set lo up; mount -t tmpfs shm /dev/shm; mount -t tmpfs work {work}")
for n in NODES:
    sh(f"mkdir {work}/disk{n}; mount -t tmpfs -o size={'64m' if CASE == 'disk' else '1g'} disk {work}/disk{n}")
for name, rows in {
    "nodes": ["node,zone,rack,machine,address", *(f"n{n},z,r{n % 3},m{n},127.0.1.{n}:7400" for n in NODES)],
    "servers": ["server,zone,rack", "s1,z,r0", "s2,z,r1"],
    "volumes": ["volume,primary,secondary", *(f"v{v},s1,s2" for v in VOLUMES)],
}.items():
    with open(f"{work}/{name}.csv", "w") as file:
        print(*rows, sep="\n", file=file)
sh(f"./tidepool init {work}/nodes.csv --max-volumes 20000 --no-wait")
for n in NODES:
    start(n, "--no-rehearsal")
sh(
    f"./tidepool init {work}/nodes.csv --servers {work}/servers.csv --timeout 60; ./tidepool create --csv {work}/volumes.csv"
)
token = sh("./tidepool token operator me")

connections = crowd() if CASE == "descriptors" else []
each("puts of 7,000 bytes", "put", VOLUMES, server="s1", epoch=1, key="map", value="x" * 7000)
print("put:", sh(f"./tidepool put v6000 more {'x' * 1000} --server s1 --epoch 1 2>&1"))
print("create:", sh("./tidepool create new s1 s2 2>&1"))
each("creates", "create", range(7001, 7201), primary="s1", secondary="s2")
each("overwrites", "put", VOLUMES, server="s1", epoch=1, key="map", value="y" * 7000)
show()
for n in NODES:
    running[n].kill()
    running[n].wait()
    start(n)
time.sleep(25)
print("all were killed and started again")
each("promotes", "promote", VOLUMES, server="s2", epoch=1)
each("attaches", "attach", VOLUMES, server="s2", epoch=2, secondary="s1")
each("reads", "get", VOLUMES, key="map")
show()
each("shrinking puts", "put", VOLUMES[:200], server="s2", epoch=3, key="map", value="z" * 100)
each("deletes", "delete", VOLUMES[200:5000])
time.sleep(12)
each("puts of 7,000 bytes", "put", VOLUMES[:200], server="s2", epoch=3, key="map", value="x" * 7000)
print("alive:", sum(node.poll() is None for node in running.values()), "of", len(NODES))
print(sh(f"grep -hE 'WARN|ERROR|room again|OutOfMem' {work}/n7.log"))
