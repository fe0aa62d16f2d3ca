#!/usr/bin/env python3
"""Cuts the power of all nodes, starts them again, and prints how soon they serve and on what their CPU goes.

Usage: reboot.py TIDEPOOL NODES [SECONDS]

Each node has 5,000 seats. Prefix `taskset` to limit the cores. The run ends SECONDS after the start, by default 40.
"""

import csv
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from felt import TICK_S, rows, start_replay

START_S = 4


def write_workload(launcher, folder, nodes, seconds):
    sizes = ["--nodes", str(nodes), "--volumes", str(nodes * 5000 // 7)]
    subprocess.run([launcher, "workload", "storm", folder, *sizes], check=True, stdout=subprocess.DEVNULL)
    events = [[START_S * 1000 - 1000, "power-loss", "nodes:all"], [START_S * 1000, "restart", "nodes:all"]]
    for number, volume in enumerate(rows(folder / "volumes.csv")[: seconds * 20]):
        events.append([START_S * 1000 + 50 * number, "promote", volume["volume"], volume["secondary"], 1])
    with open(folder / "events.csv", "w", newline="") as file:
        csv.writer(file).writerows(["at_ms,action,target,server,epoch,key,expect,value".split(","), *events])


def cpu_by_thread(parent):
    """The seconds that the children have used, by the name of the thread."""
    used = Counter()
    for children in Path(f"/proc/{parent}/task").glob("*/children"):
        for child in children.read_text().split():
            for stat in Path(f"/proc/{child}/task").glob("*/stat"):
                name, fields = stat.read_text().split("(", 1)[1].rsplit(")", 1)
                used[re.sub(r"[-\s]*n?\d+$", "", name)] += sum(map(int, fields.split()[11:13])) * TICK_S
    return used


def main(launcher, nodes, seconds="40"):
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_workload(launcher, folder, int(nodes), int(seconds))
        process = start_replay(launcher, folder, "--retry-seconds", "60")
        start = time.monotonic() + START_S
        for at_s in (5, 10, 20, int(seconds) - 1):
            time.sleep(max(0, start + at_s - time.monotonic()))
            threads = cpu_by_thread(process.pid).most_common(5)
            print(f"CPU a node by {at_s} s:", ", ".join(f"{name} {used / int(nodes):.2f}" for name, used in threads))
        process.wait()

        def since_start(times_us):
            return f"{max(times_us, default=0) / 1e6 - START_S:.1f} s"

        history, health = rows(folder / "run.csv"), rows(folder / "run.health.csv")
        slow = [int(row["end_us"]) for row in history if int(row["end_us"]) - int(row["due_us"]) > 10**6]
        short = [int(row["at_us"]) for row in health if int(row["healthy_7"]) < int(health[0]["healthy_7"])]
        print(
            f"first grant {since_start([min(int(row['end_us']) for row in history if row['outcome'] == 'ok')])},",
            f"last wait of over 1 s ended {since_start(slow)},",
            f"{sum(row['outcome'] != 'ok' for row in history)} not granted,",
            f"last seen not whole {since_start(short)} of {since_start([int(health[-1]['at_us'])])},",
            f"{health[-1]['swaps']} swaps for {health[0]['healthy_7']} cells",
        )
        subprocess.run([launcher, "verify", folder, folder / "run.csv"], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
