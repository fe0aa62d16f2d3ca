#!/usr/bin/env python3
"""Usage: sample.py PID DIR. Samples the nodes under a running replay's process until it ends.

Writes DIR/usage.csv, and keeps each node's log and heap histograms in DIR, which must be on the nodes' file system.
Counting live objects forces a full collection, which could hide growth, so nodes with even numbers are left alone.
"""
import contextlib
import csv
import os
import re
import subprocess
import sys
import time
from pathlib import Path

PERIOD_S = 10
HEAP_PERIOD_S = 90
MIN_AGE_FOR_HEAP_S = 20
MIB = 1 << 20


def descendants(pid):
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in children.read_text().split():
                yield child
                yield from descendants(child)


def live_heap_mib(pid, histogram):
    try:
        command = ["jcmd", "-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", pid, "GC.class_histogram"]
        text = subprocess.run(command, capture_output=True, text=True, timeout=5, check=True).stdout
    except subprocess.SubprocessError:
        return ""  # The workload killed or paused the node meanwhile.
    histogram.write_text(text)
    total = re.search(r"^Total +\d+ +(\d+)", text, re.M)
    return round(int(total[1]) / MIB, 1) if total else ""


def main(replay, out):
    start, first_seen, heap_at = time.monotonic(), {}, {}
    (out / "logs").mkdir(parents=True, exist_ok=True)
    with open(out / "usage.csv", "w", buffering=1) as file:
        rows = csv.writer(file)
        rows.writerow("at_s node pid age_s resident_mib disk_mib live_heap_mib load".split())
        while Path(f"/proc/{replay}").exists():
            for pid in list(descendants(replay)):
                with contextlib.suppress(OSError, TypeError):  # A node may die at any moment.
                    words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                    options = dict(word.split("=", 1) for word in words if word.startswith("--") and "=" in word)
                    if "--data" not in options:
                        continue
                    name, data, now = options["--name"], Path(options["--data"]), round(time.monotonic() - start)
                    age = now - first_seen.setdefault(pid, now)
                    with contextlib.suppress(FileExistsError):
                        os.link(data.parent / "node.log", out / "logs" / f"{data.parent.name}.log")
                    status = Path(f"/proc/{pid}/status").read_text()
                    resident = int(re.search(r"VmRSS:\s+(\d+)", status)[1]) // 1024
                    disk = round(sum(f.stat().st_blocks * 512 for f in data.rglob("*")) / MIB, 1)
                    heap = ""
                    due = now - heap_at.get(name, 0) >= HEAP_PERIOD_S and age >= MIN_AGE_FOR_HEAP_S
                    if due and name[-1] in "13579" and "(stopped)" not in status:
                        heap_at[name] = now
                        heap = live_heap_mib(pid, out / "logs" / f"{name}.{now:04}.heap")
                    rows.writerow([now, name, pid, age, resident, disk, heap, round(os.getloadavg()[0])])
            time.sleep(PERIOD_S)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
