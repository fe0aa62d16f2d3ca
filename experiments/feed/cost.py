"""Times waves of promotes through an agent, with and without a reader of the feed. See journal/fleet-feed.md.

Usage: cost.py AGENT_SOCKET LAUNCHER, with TIDEPOOL_CLUSTER set, where the server east has the volumes v1 to v10000.
"""

import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from tidepool import Client  # noqa: E402

WAVES, SIZE, GAP_S = 20, 500, 0.4
east = Client.of_agent(sys.argv[1], timeout=60)
epochs = {name: reply.record.epoch for name, reply in east.read_all(f"v{i + 1}" for i in range(WAVES * SIZE))}


def storm() -> list[float]:
    waits, names = [], list(epochs)
    for wave in range(WAVES):
        began = time.monotonic()
        for name, reply in east.promote_all("east", {name: epochs[name] for name in names[wave::WAVES]}):
            epochs[name] = reply.record.epoch
            waits.append(1000 * (time.monotonic() - began))
        time.sleep(max(0, began + GAP_S - time.monotonic()))
    return waits


def cpu_s(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100


def report(label: str, waits: list[float]) -> None:
    print(f"{label}: p50 {statistics.median(waits):.0f} ms, p99 {statistics.quantiles(waits, n=100)[-1]:.0f} ms")


storm()
for _ in range(3):
    time.sleep(12)
    report("alone", storm())
    time.sleep(12)
    with subprocess.Popen([sys.argv[2], "changes"], stdout=subprocess.PIPE, text=True) as reader:
        lines: list[str] = []
        threading.Thread(target=lambda: [lines.append(line) for line in reader.stdout], daemon=True).start()
        while "current\n" not in lines:
            time.sleep(0.01)
        lines.clear()
        before = cpu_s(reader.pid)
        report("with a reader", storm())
        ended = time.monotonic()
        while sum(line.startswith("changed") for line in lines) < len(epochs):
            time.sleep(0.05)
        spent_us = 1e6 * (cpu_s(reader.pid) - before) / len(epochs)
        print(f"  it had all {time.monotonic() - ended:.1f} s later, for {spent_us:.0f} µs of its CPU each")
        reader.kill()
