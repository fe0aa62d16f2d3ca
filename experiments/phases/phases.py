#!/usr/bin/env python3
"""Plays `waves` once, and says where the time of each phase went. It needs root, perf and a build of bench/run.

A phase is one wave's promotes (P1, P2, ...) or the attaches of the same volumes (A1, ...). Each has a line.
Times are in ms, from when its first request was due. A storage server has finished when it has all its answers.

  n, due  its requests, and when the last was due
  floor   when the last was answered by bench's floor, which gives each promote and attach one round; their p99
  done    when 50%, 90% and all of the servers had finished
  wait    the requests' p50 and p99
Up to the 90%:
  node    % of a node loop's time: computing, sending or receiving, queued for a core; and asleep while garbage is
          collected, while its sync thread is on the disk, while that thread runs or is queued, or with nothing to do
  call    % of a caller thread's time: computing, sending or receiving, queued for a core. It is idle for the rest
  cores   how many were idle, and how many the host had taken
The last 10% of the servers:
  late    the median due time of their last request; % of its wait before it was sent; its mean tries
  work    their mean number of requests, and that of all servers
  tail    from the 90% to the last: node loops and caller threads that ran or queued for over 80% of it; idle cores
"""

import argparse
import statistics
import sys
import tempfile
from collections import Counter
from pathlib import Path

from recording import Recording, Request, record
from stacks import HERTZ, WORK, Stack
from threads import Sample

WAVE_GAP_S = 0.05
BUSY = 0.8


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * share))]


def whole(*values: float, scale: float = 1) -> str:
    return "/".join(f"{value * scale:.0f}" for value in values)


def waits(requests: list[Request], *shares: float) -> str:
    return whole(*(quantile([each.end - each.due for each in requests], share) for share in shares), scale=1e3)


def phases_of(requests: list[Request]) -> dict[str, list[Request]]:
    phases: dict[str, list[Request]] = {}
    wave_of: dict[str, int] = {}
    wave, last_due = 0, float("-inf")
    for request in requests:
        if request.op == "promote":
            wave += request.due - last_due > WAVE_GAP_S
            wave_of[request.volume], last_due = wave, request.due
        phases.setdefault(f"{request.op[0].upper()}{wave_of[request.volume]}", []).append(request)
    return dict(sorted(phases.items(), key=lambda phase: phase[0][0] == "A"))


class Window:
    """The stretch between the samples that are nearest to two times."""

    def __init__(self, run: Recording, start: float, end: float) -> None:
        self.first: Sample = min(run.samples[:-1], key=lambda sample: abs(sample.at - start))
        self.last: Sample = min((s for s in run.samples if s.at > self.first.at), key=lambda s: abs(s.at - end))
        self.seconds = self.last.at - self.first.at
        self.host = self.last.host - self.first.host
        self.stacks = [stack for stack in run.stacks if self.first.at <= stack.at < self.last.at]
        self.nodes = self.shares(self.first.node_loops, self.last.node_loops)
        self.callers = self.shares(self.first.caller_loops, self.last.caller_loops)

    def shares(self, before: list[tuple[float, float]], after: list[tuple[float, float]]) -> list[tuple[float, float]]:
        return [((b[0] - a[0]) / self.seconds, (b[1] - a[1]) / self.seconds) for a, b in zip(before, after)]

    def cores(self, what: str) -> float:
        return self.host[what] / 100 / self.seconds

    def split(self, loops: list[tuple[float, float]], thread: str) -> list[float]:
        ran, queued = (statistics.fmean(column) for column in zip(*loops))
        work = Counter(stack.work for stack in self.stacks if stack.thread.startswith(thread))
        sending = work["net"] / max(1, work.total())
        return [ran * (1 - sending), ran * sending, queued]


def line_of(run: Recording, phase: list[Request]) -> str:
    start = phase[0].due
    last_of = {request.server: request for request in sorted(phase, key=lambda request: request.end)}
    half, most, end = (quantile([each.end for each in last_of.values()], share) for share in (0.5, 0.9, 1))
    late = [request for request in last_of.values() if request.end >= most]
    load = Counter(request.server for request in phase)
    floor = [run.floor[request] for request in phase]
    body, tail = Window(run, start, most), Window(run, most, end)
    states = body.last.node_states - body.first.node_states
    asleep = [states[state] / states.total() for state in ("collect", "disk", "reply", "idle")]
    unsent = sum(each.sent - each.due for each in late) / sum(each.end - each.due for each in late)
    busy = [sum(sum(loop) > BUSY for loop in loops) for loops in (tail.nodes, tail.callers)]
    return " ".join(
        [
            f"{len(phase)} {whole(phase[-1].due - start, scale=1e3)}",
            f"{whole(max(each.end for each in floor) - start, scale=1e3)}/{waits(floor, 0.99)}",
            whole(half - start, most - start, end - start, scale=1e3),
            waits(phase, 0.5, 0.99),
            whole(*body.split(body.nodes, "node-"), *asleep, scale=100),
            whole(*body.split(body.callers, "tidepool-client"), scale=100),
            whole(body.cores("idle"), body.cores("stolen")),
            whole((statistics.median(each.due for each in late) - start) * 1e3, unsent * 100)
            + f"/{statistics.mean(each.tries for each in late):.1f}",
            f"{statistics.mean(load[each.server] for each in late):.1f}/{len(phase) / len(load):.1f}",
            whole(*busy, tail.cores("idle")),
        ]
    )


def print_busiest(loops: list[Stack]) -> None:
    """Names the classes in which the busiest node's loop spent most beyond the mean loop, calls from them included."""
    threads = Counter(stack.thread for stack in loops)
    busiest = threads.most_common(1)[0][0]
    own = Counter(name for stack in loops if stack.thread == busiest for name in stack.classes)
    every = Counter(name for stack in loops for name in stack.classes)
    excess = {name: (count - every[name] / len(threads)) * 1e3 / HERTZ for name, count in own.items()}
    print(" busiest, ms:", *(f"{name} {count * 1e3 / HERTZ:.0f}" for name, count in threads.most_common(4)))
    print(" its excess:", *(f"{name} {excess[name]:.0f}" for name in sorted(excess, key=lambda n: -excess[n])[:12]))


def print_cost(run: Recording, wave: list[Request]) -> None:
    """All CPU from the wave's start to its last answer, whatever it was for, over its promotes."""
    window = Window(run, wave[0].due, max(each.end for each in wave))

    def cost(stacks: list[Stack]) -> str:
        work = Counter(stack.work for stack in stacks)
        return whole(len(stacks), *(work[name] for name in WORK), scale=1e6 / HERTZ / len(wave))

    print("largest wave, us a promote: all/" + "/".join(WORK))
    print(" nodes", cost([stack for stack in window.stacks if stack.pid in run.nodes]))
    print(" callers", cost([stack for stack in window.stacks if stack.pid == run.replay]))
    print(" others", cost([stack for stack in window.stacks if stack.pid not in (0, run.replay, *run.nodes)]))
    print_busiest([stack for stack in window.stacks if stack.thread.startswith("node-")])
    print(f" datagrams {window.host['datagrams'] / len(wave):.1f} dropped {window.host['dropped']}", end=" ")
    print(f"tries {statistics.mean(each.tries for each in wave):.2f}")
    for name, loops in (("node loops", window.nodes), ("caller threads", window.callers)):
        ran = [ran for ran, _ in loops]
        spread = whole(*(quantile(ran, share) for share in (0.1, 0.5, 1)), scale=window.seconds * 1e3)
        print(f" {len(loops)} {name} ran p10/p50/max {spread} ms")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("workload", type=Path)
    parser.add_argument("replay_options", nargs=argparse.REMAINDER, help="such as --upgrade-from CHECKOUT")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        run = record(options.checkout.resolve(), options.workload, options.replay_options, Path(folder))
    phases = phases_of(run.requests)
    print("phase n due floor done wait node call cores late work tail")
    for name, phase in phases.items():
        print(name, line_of(run, phase))
    print_cost(run, max(phases.values(), key=len))
    for op in ("promote", "attach"):
        print(op, "p50/p99", waits([each for each in run.requests if each.op == op], 0.5, 0.99), end="; ")
    print(f"unanswered {run.unanswered};", "verified" if run.verified else "NOT VERIFIED")
    return 0 if run.verified and not run.unanswered else 1


if __name__ == "__main__":
    sys.exit(main())
