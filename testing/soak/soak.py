"""Usage: soak.py SEED MINUTES FOLDER. Started by `run`, as the first process of its namespaces."""

import os
import sys
from pathlib import Path

from cluster import Cluster, ZonesOnFolders
from history import History
from interfaces import INTERFACES
from nemesis import Nemesis
from workload import AGENTS, Workload


def main(seed: int, minutes: float, work: Path) -> None:
    history = History(work / "history.jsonl")
    cluster = ZonesOnFolders(work) if os.environ.get("SOAK_ZONES") else Cluster(work)
    cluster.found()
    for agent in AGENTS:
        cluster.start(agent)
    workload = Workload(cluster, history, seed)
    nemesis = Nemesis(cluster, history, workload, seed)
    workload.begin()
    if nemesis.await_whole():
        nemesis.play(minutes * 60)
    workload.end()
    for log in sorted(work.glob("*.log")):
        if "A bug was contained" in log.read_text(errors="replace"):
            history.add("trouble", text=f"{log.name} tells of a bug")
    for interface in set(INTERFACES) - workload.granted_through:
        history.add("trouble", text=f"no promote was granted through {interface}")
    history.add("finished")


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]), Path(sys.argv[3]))
