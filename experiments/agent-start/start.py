"""Starts an agent on saved locations, and prints the time until its first grant, and its memory after a burst.

Usage: start.py CREDENTIAL FOLDER TURNS LAUNCHER..., where the server east has the volumes v1 to v100. The launchers take turns.
"""

import os
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from tidepool import Client  # noqa: E402

credential, folder, turns, *launchers = sys.argv[1:]
SOCKET = Path(folder, "agent.sock")


def cpu_s(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def once(launcher: str, epochs: dict[str, int]) -> tuple[float, ...]:
    *settings, program = launcher.split(";")
    environment = os.environ | dict(each.split("=", 1) for each in settings)
    began = time.monotonic()
    command = [program, "agent", "--server", "east", "--cluster", credential, "--data", folder]
    with subprocess.Popen(command, env=environment, stderr=subprocess.DEVNULL) as agent, Client.of_agent(
        SOCKET
    ) as east:
        try:
            while not SOCKET.exists():
                time.sleep(0.002)
            if not epochs:
                epochs.update({f"v{i}": east.read(f"v{i}").record.epoch for i in range(1, 101)})
            epochs["v1"] = east.promote("v1", "east", epochs["v1"]).record.epoch
            granted, cpu = time.monotonic() - began, cpu_s(agent.pid)
            time.sleep(4)
            began = time.monotonic()
            epochs.update({name: reply.record.epoch for name, reply in east.promote_all("east", epochs)})
            burst = time.monotonic() - began
            kib = dict(re.findall(r"(\w+):\s+(\d+) kB", Path(f"/proc/{agent.pid}/status").read_text()))
            if "SMAPS" in os.environ:
                Path(os.environ["SMAPS"]).write_text(Path(f"/proc/{agent.pid}/smaps").read_text())
            return granted, cpu, cpu_s(agent.pid), 1000 * burst, int(kib["VmRSS"]) / 1024, int(kib["RssAnon"]) / 1024
        finally:
            agent.terminate()


known: dict[str, int] = {}
once(launchers[0], known)
runs = [[once(launcher, known) for launcher in launchers] for _ in range(int(turns))]
print("first grant s, CPU by then s, CPU when warm s, 100 promotes ms, resident MiB, private MiB: median (worst)")
for launcher, own in zip(launchers, zip(*runs)):
    print(*(f"{statistics.median(column):.2f} ({max(column):.2f})" for column in zip(*own)), launcher, sep="  ")
