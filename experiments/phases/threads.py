"""Samples the kernel's counts for the threads that serve a replay's requests."""

import os
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

SAMPLE_EVERY_S = 0.02

# The first of a node's threads that is runnable (R) or blocked in the kernel (D) gives the node's state.
STATES = {
    "node-": {b"R": "loop", b"D": "loop"},
    "VM Thread": {b"R": "collect", b"D": "collect"},
    "tidepool-sync": {b"R": "reply", b"D": "disk"},
}


@dataclass(frozen=True)
class Sample:
    """Running totals. Each loop has its seconds on a core and its seconds in the queue for one."""

    at: float
    node_loops: list[tuple[float, float]]
    caller_loops: list[tuple[float, float]]
    node_states: Counter[str]
    host: Counter[str]


def tasks(pid: int, prefix: str) -> list[Path]:
    return [task for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text().startswith(prefix)]


def opened(task: Path, name: str) -> int:
    return os.open(task / name, os.O_RDONLY)


def seconds(schedstat: int) -> tuple[float, float]:
    ran, queued, _ = os.pread(schedstat, 80, 0).split()
    return int(ran) / 1e9, int(queued) / 1e9


def state_of(node: list[tuple[dict[bytes, str], int]]) -> str:
    for states, stat in node:
        if state := states.get(os.pread(stat, 80, 0).rpartition(b") ")[2][:1]):
            return state
    return "idle"


def host_counts() -> Counter[str]:
    """Idle and stolen time are in hundredths of a second of a core."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    udp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Udp:")][1]
    return Counter(idle=ticks[3] + ticks[4], stolen=ticks[7], datagrams=int(udp[4]), dropped=int(udp[3]))


def sample_until(end: float, replay: int, nodes: list[int]) -> list[Sample]:
    stats = [
        [(states, opened(task, "stat")) for name, states in STATES.items() for task in tasks(pid, name)]
        for pid in nodes
    ]
    node_loops = [opened(task, "schedstat") for pid in nodes for task in tasks(pid, "node-")]
    caller_loops = [opened(task, "schedstat") for task in tasks(replay, "tidepool-client")]
    seen: Counter[str] = Counter()
    samples = []
    # A sampler that waited for a core would miss the busiest moments.
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while (now := time.monotonic()) < end:
        seen.update(map(state_of, stats))
        used = [list(map(seconds, loops)) for loops in (node_loops, caller_loops)]
        samples.append(Sample(now, used[0], used[1], seen.copy(), host_counts()))
        time.sleep(SAMPLE_EVERY_S)
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    return samples
