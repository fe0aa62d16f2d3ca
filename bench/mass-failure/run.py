#!/usr/bin/env python3
"""Plays mass failures on real nodes on one machine, and prints how long they last and what they cost.

Run it under `taskset`. The first two cores run the other zones and the client. The machines of the zone that fails are
dealt over the rest, so eight cores give each of six machines one. It needs unshare, ip and tc.

  power    The zone loses power and starts again. Writes must be steady in 10 s, and all cells whole in 15 s.
  restart  The same, but the nodes keep their marks, so only their processes restart.
  death    One node of the zone dies. All cells must be whole in 10 s.
  wipe     One node of the zone starts again on an empty disk. All cells must be whole in 10 s.
  drain    One node of the zone is drained.

It exits with 1 if a limit is missed or a confirmed write is not read back, and with 2 if the set-up fails.
"""

import argparse
import math
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from probe import Probe
from zones import LAUNCHER, RACKS, ZONE_CORES, SetUpFailed, Zones, run

OUTAGE_S = 8
CALM_S = 10
STEADY_US = 1_000_000


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=["power", "restart", "death", "wipe", "drain"])
    parser.add_argument("--machines", type=int, default=6, help="in the zone that fails")
    parser.add_argument("--per-machine", type=int, default=3, help="nodes")
    parser.add_argument("--seats", type=int, default=5000, help="on each node")
    parser.add_argument("--servers", type=int, default=0, help="idle storage servers, which fill the roster")
    parser.add_argument("--rate", type=float, default=20, help="writes a second")
    parser.add_argument("--datagrams", type=int, help="the most that a machine of the zone receives in a second")
    parser.add_argument("--dead", type=int, default=0, help="nodes of the zone that do not start again")
    parser.add_argument("--wiped", type=int, default=0, help="nodes of the zone that start again on empty disks")
    parser.add_argument("--limit", type=int, default=240, help="seconds to wait until all cells are whole")
    parser.add_argument("--tail", type=int, default=30, help="seconds to go on counting after that")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not ZONE_CORES or options.machines < RACKS or min(options.per_machine, options.seats, options.rate) <= 0:
        parser.error(f"it needs at least 3 cores and {RACKS} machines, and some nodes, seats and writes")
    return options


class Trial:
    def __init__(self, options):
        self.options = options
        self.zones = Zones(options.inside, options.machines, options.per_machine)
        self.cells = self.zones.found(options.seats, options.servers)
        self.probe = Probe(options.inside, options.rate)
        if self.await_whole() == math.inf:
            raise SetUpFailed("the cluster did not become whole")
        time.sleep(45)  # New nodes make passes and compile for half a minute.
        if options.datagrams:
            self.zones.cap_datagrams(options.datagrams)
        print(f"{len(self.zones.places)} nodes, {self.cells} volumes, on a machine with load {os.getloadavg()[0]:.0f}")

    def await_whole(self):
        return self.probe.await_census(
            lambda census: census.silent <= self.zones.dead() and census.short == 0 and census.whole >= self.cells,
            self.options.limit,
        )

    def lose_zone(self):
        zones, probe = self.zones, self.probe
        victims = zones.running_in_zone()
        zones.kill(victims)
        if self.options.case == "power":
            for name in victims:
                zones.lose_mark(name)
        victims.sort(key=lambda name: name.split("-")[1])  # So that the losses are on different machines.
        victims = victims[self.options.dead :]
        for name in victims[: self.options.wiped]:
            zones.wipe(name)
        time.sleep(OUTAGE_S)
        at_start, began, swaps = zones.usage(), time.time(), probe.censuses[-1].swaps
        zones.start(victims)
        while not all(map(zones.listens, victims)) and time.time() < began + self.options.limit:
            time.sleep(0.1)
        listening_s, at_listening = time.time() - began, zones.usage()
        whole_s, at_whole = self.await_whole() - began, zones.usage()
        time.sleep(self.options.tail)
        slow = [write.at_s for write in probe.writes_between(began) if not write.ok or write.took_us > STEADY_US]
        steady_s = max(slow, default=began) - began
        print(
            f"all listen at {listening_s:.1f} s, every write takes under 1 s from {steady_s:.1f}, "
            f"whole at {whole_s:.1f}; {probe.censuses[-1].swaps - swaps} swaps"
        )
        whole_by_time = {5 * math.ceil((c.at_s - began) / 5): c.whole for c in probe.censuses if c.at_s > began}
        print("  whole cells, by second:", whole_by_time)
        print("  until all listen:", (at_listening - at_start).each(len(victims), "node"))
        print("  from then until whole:", (at_whole - at_listening).each(self.cells, "cell"))
        print(f"  the next {self.options.tail} s:", (zones.usage() - at_whole).each(self.cells, "cell"))
        return steady_s <= 10 and whole_s <= 15

    def lose_node(self):
        zones, probe, case = self.zones, self.probe, self.options.case
        victim = zones.running_in_zone()[-1]
        calm_from, before_calm = time.time(), zones.usage()
        time.sleep(CALM_S)
        calm_per_node_second = (zones.usage() - before_calm) * (1 / CALM_S / len(zones.processes))
        if case != "drain":
            zones.kill([victim])
        at_start, began = zones.usage(), time.time()
        if case == "wipe":
            zones.wipe(victim)
            zones.start([victim])
        if case == "drain":
            run(LAUNCHER, "drain", victim)
        else:
            probe.await_census(lambda census: census.short or census.silent > zones.dead(), CALM_S)
        whole_s, ended = self.await_whole() - began, time.time()
        time.sleep(self.options.tail)
        used = zones.usage() - at_start - calm_per_node_second * (len(zones.processes) * (time.time() - began))
        print(
            f"whole at {whole_s:.1f} s; the writes' p99 was {probe.p99_ms(calm_from, began):.1f} ms before, "
            f"and {probe.p99_ms(began, ended):.1f} until then"
        )
        print(f"  with the next {self.options.tail} s, less the calm rate:", used.each(self.options.seats, "seat"))
        return case == "drain" or whole_s <= 10


def play(options):
    os.environ["TIDEPOOL_CLUSTER"] = str(options.inside / "cluster")
    run("ip", "link", "set", "lo", "up")
    run("mount", "-t", "tmpfs", "shm", "/dev/shm")
    trial = Trial(options)
    in_time = trial.lose_zone() if options.case in ("power", "restart") else trial.lose_node()
    read = trial.probe.read_back()
    print(f"{read.volumes} volumes read back: {read.lost} lost a confirmed write, {read.unanswered} gave no answer")
    return 0 if in_time and not read.lost and not read.unanswered else 1


def main():
    options = parse_options()
    try:
        if options.inside:
            return play(options)
        run(LAUNCHER, "archive-classes")
    except SetUpFailed as failure:
        print("the set-up failed:", failure, file=sys.stderr)
        return 2
    # The nodes get a network of their own, and end with its first process.
    private = "unshare --map-root-user --net --pid --mount-proc --kill-child".split()
    with tempfile.TemporaryDirectory() as folder:
        return subprocess.call([*private, sys.executable, "-u", *sys.argv, "--inside", folder])


if __name__ == "__main__":
    sys.exit(main())
