#!/usr/bin/env python3
"""Writes the fault cases of docs/scale.md for one cluster on real machines.

usage: cases.py BASE OUT MACHINES

BASE is any workload with three zones; its fleet and volumes are kept, and its nodes are dealt to MACHINES machines.
OUT gets nodes.csv and a workload for each case. No two cases share a volume, so all can be played on one cluster and
each verified alone. The fault rows say what the operator is to do, and when.
"""

import collections
import csv
import functools
import pathlib
import random
import sys

FAILOVER_SHARE = 0.03
BACKGROUND_PER_VOLUME_S = 0.001
CUT_PERIOD_MS = 24_000
DEATH_PERIOD_MS = 15_000

# A death is known after about 2 s, and repaired within 1 s more. So the first two gaps put the second death into the
# first one's repair, and the last makes the two repairs overlap.
DEATH_GAPS_MS = (2_400, 2_800, 400)


def read(path):
    with open(path, newline="") as file:
        return list(csv.reader(file))[1:]


def write(path, header, rows):
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header.split(","), *rows])


class Fleet:
    def __init__(self, base, machines):
        self.servers = read(base / "servers.csv")
        self.volumes = read(base / "volumes.csv")
        self.zone = {name: zone for name, zone, _ in self.servers}
        self.rack = {name: rack for name, _, rack in self.servers}
        self.nodes = self.deal(read(base / "nodes.csv"), machines)
        self.random = random.Random(1)
        self.free = list(self.volumes)
        self.random.shuffle(self.free)

    @staticmethod
    def deal(nodes, machines):
        """Each further machine of a zone goes to the rack whose machines are fullest."""
        racks = collections.defaultdict(list)
        for name, zone, rack, *_ in nodes:
            racks[zone, rack].append(name)
        counts = dict.fromkeys(racks, 1)
        zones = sorted({zone for zone, _ in racks})
        for turn in range(machines - len(racks)):
            own = [key for key in racks if key[0] == zones[turn % len(zones)]]
            counts[max(own, key=lambda key: len(racks[key]) / (counts[key] + 0.5))] += 1
        return [
            [name, zone, rack, f"{rack}-m{index % counts[zone, rack] + 1}"]
            for (zone, rack), names in racks.items()
            for index, name in enumerate(names)
        ]

    def racks_of(self, zone):
        """Largest first."""
        sizes = collections.Counter(rack for _, its_zone, rack in self.servers if its_zone == zone)
        return [rack for rack, _ in sizes.most_common()]

    def take(self, count, fits):
        taken, left = [], []
        for volume in self.free:
            (taken if len(taken) < count and fits(*volume[1:]) else left).append(volume)
        self.free = left
        return taken


class Case:
    def __init__(self, fleet):
        self.fleet, self.events, self.volumes = fleet, [], []
        self.between = fleet.random.uniform
        self.failovers = round(FAILOVER_SHARE * len(fleet.volumes))
        self.rate = BACKGROUND_PER_VOLUME_S * len(fleet.volumes)

    def take(self, count, fits):
        taken = self.fleet.take(count, fits)
        self.volumes += taken
        return taken

    def add(self, at_ms, action, target, server="", epoch="", key="", value=""):
        self.events.append([round(at_ms, 3), action, target, server, epoch, key, "", value])

    def cut(self, from_ms, to_ms, one, other, both_ways=True):
        self.add(from_ms, "cut", one, value=other)
        if both_ways:
            self.add(from_ms, "cut", other, value=one)
        self.add(to_ms, "heal", "all")

    def background(self, to_ms, fits):
        pool = self.take(self.failovers // 3, fits)
        for number in range(round(self.rate * to_ms / 1000)):
            volume, primary, _ = self.fleet.random.choice(pool)
            op = self.fleet.random.choice(["check", "check", "read", "get", "put"])
            key = "k" if op in ("get", "put") else ""
            self.add(self.between(0, to_ms), op, volume, primary, key=key, value=f"b{number}" if op == "put" else "")

    def rack_dies(self, rack, at_ms, spread_ms, heal_ms, attaches):
        fleet = self.fleet
        self.cut(at_ms - 50, heal_ms, f"rack:{rack}", "all")
        spares = collections.defaultdict(list)
        for name, zone, its_rack in fleet.servers:
            if its_rack != rack:
                spares[zone].append(name)
        halved = self.take(self.failovers, lambda a, b: (fleet.rack[a] == rack) != (fleet.rack[b] == rack))
        for volume, primary, secondary in halved:
            survivor = secondary if fleet.rack[primary] == rack else primary
            due_ms = at_ms + self.between(0, spread_ms)
            self.add(due_ms, "promote", volume, survivor, 1)
            if attaches:
                spare = survivor
                while fleet.rack[spare] == fleet.rack[survivor]:
                    spare = fleet.random.choice(spares[fleet.zone[survivor]])
                self.add(due_ms + spread_ms, "attach", volume, survivor, 2, value=spare)
            if survivor == secondary:
                self.add(heal_ms + self.between(5_000, 15_000), "check", volume, primary, 1)


def storm(case, fleet, turn):
    rack = fleet.racks_of("z1")[turn]
    case.rack_dies(rack, 10_000, 10_000, 33_000, attaches=True)
    case.background(48_000, lambda a, b: rack not in (fleet.rack[a], fleet.rack[b]))


def at_once(case, fleet):
    rack = fleet.racks_of("z1")[1]
    case.rack_dies(rack, 10_000, 0, 18_000, attaches=False)
    case.background(33_000, lambda a, b: rack not in (fleet.rack[a], fleet.rack[b]))


def cuts(case, fleet):
    """Both copies of volumes near each cut write a key, from 3 s into it."""
    racks = fleet.racks_of("z2")
    half = len(racks) // 2
    for turn, (one, other, both_ways) in enumerate(
        [(racks[:1], None, False), (racks[:1], racks[1:2], True), (racks[:half], racks[half:], True), (racks, None, True)]
    ):
        from_ms = 5_000 + turn * CUT_PERIOD_MS
        sides = ["|".join(f"rack:{rack}" for rack in side) if side else "all" for side in (one, other)]
        case.cut(from_ms, from_ms + 14_000, *sides, both_ways)
        near = set(one + (other or []))
        for volume, *copies in case.take(case.failovers // 10, lambda a, b: fleet.rack[a] in near or fleet.rack[b] in near):
            for copy in copies:
                case.add(from_ms + case.between(3_000, 9_000), "cas", volume, copy, key=copy, value="x")


def deaths(case, fleet):
    """In each of three racks, two nodes on different machines, with writes to those racks' volumes throughout."""
    racks = fleet.racks_of("z1")[-len(DEATH_GAPS_MS) :]
    for turn, (rack, gap_ms) in enumerate(zip(racks, DEATH_GAPS_MS)):
        first, second = [node[0] for node in fleet.nodes if node[2] == rack][:2]
        case.add(3_000 + turn * DEATH_PERIOD_MS, "kill", f"node:{first}")
        case.add(3_000 + turn * DEATH_PERIOD_MS + gap_ms, "kill", f"node:{second}")
    for volume, primary, _ in case.take(case.failovers // 2, lambda a, b: fleet.rack[a] in racks or fleet.rack[b] in racks):
        case.add(case.between(0, 3_000 + len(racks) * DEATH_PERIOD_MS), "put", volume, primary, 1, "k", "x")


def stale(case, fleet):
    """Both copies of a quarter of all volumes read, by locations from before half of their zone was drained."""
    drained = [node[0] for node in fleet.nodes if node[1] == "z3"][::2]
    case.add(0, "drain", "|".join(f"node:{name}" for name in drained))
    case.add(59_000, "kill", "|".join(f"node:{name}" for name in drained[:2]))
    for volume, *copies in case.take(len(fleet.volumes) // 4, lambda a, b: fleet.zone[a] == "z3"):
        for copy in copies:
            case.add(case.between(60_000, 90_000), "read", volume, copy)
    for volume, _, secondary in case.take(case.failovers // 10, lambda a, b: fleet.zone[b] == "z3"):
        case.add(case.between(60_000, 90_000), "promote", volume, secondary, 1)


def power(case, fleet):
    """Servers of other zones write to z2's volumes, since a record kept in z2 would go with its power."""
    case.add(5_000, "power-loss", f"nodes:rack:{fleet.racks_of('z2')[0]}")
    case.add(15_000, "power-loss", "nodes:zone:z2")
    case.add(20_000, "restart", "nodes:zone:z2")
    outside = [name for name, zone, _ in fleet.servers if zone != "z2"]
    for volume, *_ in case.take(case.failovers // 2, lambda a, b: "z2" in (fleet.zone[a], fleet.zone[b])):
        writer = fleet.random.choice(outside)
        case.add(case.between(0, 18_000), "cas", volume, writer, key="k", value="x")
        case.add(case.between(90_000, 100_000), "get", volume, writer, key="k")


CASES = {
    "storm": functools.partial(storm, turn=0),
    "at-once": at_once,
    "storm-again": functools.partial(storm, turn=2),
    "deaths": deaths,
    "stale": stale,
    "cuts": cuts,
    "power": power,
}


def main(base, out, machines):
    fleet = Fleet(pathlib.Path(base), int(machines))
    for name, fill in CASES.items():
        case = Case(fleet)
        fill(case, fleet)
        folder = pathlib.Path(out, name)
        folder.mkdir(parents=True, exist_ok=True)
        write(folder / "nodes.csv", "node,zone,rack,machine", fleet.nodes)
        write(folder / "servers.csv", "server,zone,rack", fleet.servers)
        write(folder / "volumes.csv", "volume,primary,secondary", case.volumes)
        case.events.sort(key=lambda event: event[0])
        write(folder / "events.csv", "at_ms,action,target,server,epoch,key,expect,value", case.events)
    write(pathlib.Path(out, "nodes.csv"), "node,zone,rack,machine", fleet.nodes)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) == 4 else sys.exit(__doc__)
