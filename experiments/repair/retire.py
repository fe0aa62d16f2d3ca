#!/usr/bin/env python3
"""Usage: retire.py DIR SEED NODES [restart]. Drains, removes and stops a zone under load, as the runbook says.

The catalog has its default size, so it lags 16 s behind the moves. Afterwards a new client must find every volume.
With `restart`, all nodes are restarted after the drain, and so forget which moves the catalog has.
"""
import os
import random
import subprocess
import sys
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

from operate import LEAD_S, TIDEPOOL, read, status, tidepool, write


def main(work, seed, count, restart):
    load = work / "workload"
    tidepool("workload", "drain", load, "--seed", seed, "--nodes", count, "--volumes", 10_000, "--spread-ms", 60_000)
    write(load / "events.csv", [event for event in read(load / "events.csv") if "drain" not in event["action"]])
    net = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}"
    nodes = [node | {"address": f"{net}.{i + 1}:7400"} for i, node in enumerate(read(load / "nodes.csv"))]
    zone = [node["node"] for node in nodes if node["zone"] == "z1"]
    clock = next(node["node"] for node in nodes if node["node"] not in zone)
    write(work / "nodes.csv", nodes)
    write(load / "nodes.csv", nodes[:1])  # That makes all of the load one machine's share.
    os.environ["TIDEPOOL_CLUSTER"] = str(work / "cluster")
    light = "--no-api", "--no-rehearsal"
    tidepool("up", "--topology", work / "nodes.csv", "--servers", load / "servers.csv", "--testing", *light)
    try:
        tidepool("create", "--csv", load / "volumes.csv")
        start = (datetime.now(timezone.utc) + timedelta(seconds=LEAD_S)).strftime("%FT%TZ")
        history = work / "run.csv"
        with subprocess.Popen(
            [TIDEPOOL, "play", load, f"--clock-node={clock}", f"--history={history}", f"--start={start}"]
        ):
            time.sleep(LEAD_S + 3)
            began = time.monotonic()
            tidepool("drain", *zone)
            print(f"{time.monotonic() - began:5.1f} s until {len(zone)} nodes are drained", flush=True)
            if restart:
                tidepool("down")
                tidepool("up", *light)
                tidepool("drain", *zone)  # `remove` refuses until they have checked their moves again.
            tidepool("remove", *zone)
            tidepool("down", "--node", ",".join(zone))
            tidepool("seeds")
        print(tidepool("verify", load, history))
        cells = status()["cells"]
        assert cells["can_lose"][3] == cells["total"], cells
        print(tidepool("backup", work / "backup.tpb"))  # Fails unless it reads every volume.
    finally:
        tidepool("down", "--erase")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), sys.argv[2], sys.argv[3], sys.argv[4:] == ["restart"])
