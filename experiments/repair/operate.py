#!/usr/bin/env python3
"""Usage: operate.py DIR SEED. Takes a loaded cluster through what no workload can ask for, and verifies the history.

That is the stop button, a damaged disk, added nodes, a drain that is undone, and a cell that follows its copies.
"""
import csv
import json
import os
import random
import subprocess
import sys
import time
from collections import Counter
from datetime import datetime, timedelta, timezone
from pathlib import Path

TIDEPOOL = Path(__file__).resolve().parents[2] / "tidepool"
FIRST_NODES = 12
LEAD_S = 20
TROUBLE_MS = 120_000
PATIENCE_S = 90


def tidepool(*arguments, check=True):
    return subprocess.run([TIDEPOOL, *map(str, arguments)], stdout=subprocess.PIPE, text=True, check=check).stdout


def status():
    return json.loads(tidepool("status", "--json", check=False))


def seats(*names):
    return [node["seats"] for node in status()["nodes"] if node["node"] in names]


def whole():
    now = status()
    return now["repair"]["cells_short"] == 0 and now["cells"]["can_lose"][3] == now["cells"]["total"]


def timed(what, done):
    began = time.monotonic()
    while not done():
        assert time.monotonic() - began < PATIENCE_S, f"never {what}"
    print(f"{time.monotonic() - began:5.1f} s until {what}", flush=True)


def read(path):
    with open(path) as file:
        return list(csv.DictReader(file))


def write(path, rows):
    with open(path, "w") as file:
        out = csv.DictWriter(file, rows[0].keys())
        out.writeheader()
        out.writerows(rows)


def stop_button():
    tidepool("repair", "stop")
    tidepool("down", "--node", "n1")
    time.sleep(5)
    before = status()["repair"]
    time.sleep(5)
    after = status()["repair"]
    assert after["cells_short"] > 0 and after["swapped"] == before["swapped"], (before, after)
    tidepool("repair", "start")
    timed(f"{after['cells_short']} cells are whole, after `repair start`", whole)


def damaged_disk(work):
    folder = next(work.glob("cluster.nodes/n2.*"))
    tidepool("repair", "stop")  # Or its seats would be gone before it is back.
    tidepool("down", "--node", "n2")
    for segment in folder.glob("data/segment-*"):
        with open(segment, "r+b") as file:
            file.seek(8192)
            file.write(random.randbytes(64))
    tidepool("up", "--no-api")
    assert "damaged" in (folder / "node.log").read_text()
    tidepool("repair", "start")
    timed("a node with a damaged disk has rejoined", lambda: whole() and seats("n2")[0] > 1_000)


def added_nodes(work, nodes):
    write(work / "nodes.csv", nodes)
    tidepool("up", "--topology", work / "nodes.csv", "--no-api")
    added = [node["node"] for node in nodes[FIRST_NODES:]]
    timed("added nodes hold 3,000 seats each", lambda: min(seats(*added)) >= 3_000)
    print("        seats:", [node["seats"] for node in status()["nodes"]])


def drain_and_undo():
    (held,) = seats("n3")
    timed(f"{held} seats are drained", lambda: tidepool("drain", "n3") is not None and seats("n3") == [0])
    tidepool("undrain", "n3")
    timed("nine tenths of them are back", lambda: seats("n3")[0] >= 0.9 * held)


def follow(servers):
    primary, first, second = (next(s["server"] for s in servers if s["rack"] == r) for r in ("z1-r1", "z1-r2", "z2-r1"))

    def zones():
        members = json.loads(tidepool("explain", "follower", "--json"))["members"]
        return Counter(member["site"]["zone"] for member in members)

    tidepool("create", "follower", primary, first)
    assert zones()["z1"] >= 4
    tidepool("attach", "follower", second, "--server", primary, "--epoch", 1)
    timed("a cell has followed its secondary to another zone", lambda: zones() == {"z1": 2, "z2": 2, "z3": 3})


def main(work, seed):
    load = work / "workload"
    tidepool("workload", "drain", load, "--seed", seed, "--nodes", 15, "--volumes", 8600, "--spread-ms", TROUBLE_MS)
    write(load / "events.csv", [event for event in read(load / "events.csv") if "drain" not in event["action"]])
    net = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}"
    nodes = [node | {"address": f"{net}.{i + 1}:7400"} for i, node in enumerate(read(load / "nodes.csv"))]
    write(work / "nodes.csv", nodes[:FIRST_NODES])
    write(load / "nodes.csv", nodes[:1])  # That makes all of the load one machine's share.
    os.environ["TIDEPOOL_CLUSTER"] = str(work / "cluster")
    fleet = "--topology", work / "nodes.csv", "--servers", load / "servers.csv"
    tidepool("up", *fleet, "--max-volumes", 20_000, "--no-api", "--testing")
    try:
        tidepool("create", "--csv", load / "volumes.csv")
        start = (datetime.now(timezone.utc) + timedelta(seconds=LEAD_S)).strftime("%FT%TZ")
        history = work / "run.csv"
        play = [TIDEPOOL, "play", load, "--clock-node=n5", f"--history={history}", f"--start={start}"]
        with subprocess.Popen(play) as player:
            time.sleep(LEAD_S + 3)
            assert player.poll() is None, "the load did not start"
            stop_button()
            damaged_disk(work)
            added_nodes(work, nodes)
            drain_and_undo()
            follow(read(load / "servers.csv"))
            assert player.poll() is None, "the load ended first"
        assert whole()
    finally:
        tidepool("down", "--erase")
    print(tidepool("verify", load, history).splitlines()[-1])


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), sys.argv[2])
