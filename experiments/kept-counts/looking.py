#!/usr/bin/env python3
"""Times status, what-if and list --server on nine large nodes, and counts the nodes' CPU for each.

usage: looking.py LAUNCHER VOLUMES     Run it under taskset, in a network namespace of its own.
"""

import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SERVERS = 4_000
launcher, volumes = sys.argv[1], int(sys.argv[2])


def tidepool(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([launcher, *words], capture_output=True, text=True, check=False)


def nodes() -> list[Path]:
    def is_ours(process: Path) -> bool:
        try:
            words = (process / "cmdline").read_text().split("\0")
        except OSError:
            return False
        return "node" in words and any(work.name in word for word in words)

    return [process for process in Path("/proc").glob("[0-9]*") if is_ours(process)]


def cpu_seconds() -> float:
    ticks = sum(int(field) for node in nodes() for field in (node / "stat").read_text().split()[13:15])
    return ticks / os.sysconf("SC_CLK_TCK")


def measure(label: str, *words: str) -> None:
    cpu, began = cpu_seconds(), time.monotonic()
    done = tidepool(*words)
    seconds, lines = time.monotonic() - began, done.stdout.splitlines()
    print(
        f"{label}: exit {done.returncode} after {seconds:.1f} s, with {len(lines)} lines;"
        f" the nodes took {cpu_seconds() - cpu:.2f} s of CPU",
        flush=True,
    )


with tempfile.TemporaryDirectory() as folder:
    work = Path(folder)
    os.environ["TIDEPOOL_CLUSTER"] = str(work / "cluster")
    draw = random.Random(volumes)
    (work / "nodes.csv").write_text("node,zone,rack,machine\n" + "".join(f"n{i},z1,r{i % 3},m{i}\n" for i in range(9)))
    (work / "servers.csv").write_text("server,zone,rack\n" + "".join(f"s{i},z1,r{i % 3}\n" for i in range(SERVERS)))
    pairs = (draw.sample(range(SERVERS), 2) for _ in range(volumes))
    (work / "volumes.csv").write_text(
        "volume,primary,secondary\n" + "".join(f"v{i},s{a},s{b}\n" for i, (a, b) in enumerate(pairs))
    )
    try:
        layout = ["--topology", f"{work}/nodes.csv", "--servers", f"{work}/servers.csv", "--replicas", str(volumes)]
        measure("up", "up", "--no-api", "--no-rehearsal", *layout)
        measure("create", "create", "--csv", f"{work}/volumes.csv")
        time.sleep(45)
        measure("the command alone", "--version")
        for server in range(3):
            measure("status", "status")
            measure("list --server", "list", "--server", f"s{server}")
            tidepool("create", f"late{server}", "s1", "s2")
        measure("what-if for a node", "what-if", "node:n1")
        resident = sum(int((node / "statm").read_text().split()[1]) for node in nodes()) * os.sysconf("SC_PAGE_SIZE")
        print(f"{resident / (7 * volumes):.0f} bytes resident for each replica")
        tidepool("down")
        measure("a start of all nodes", "up")
    finally:
        tidepool("down")
