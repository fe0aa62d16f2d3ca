"""Real nodes in three zones on this machine's loopback. Zone `a` is the one that fails."""

import os
import random
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = ROOT / "tidepool"
CORES = sorted(os.sched_getaffinity(0))
OUTSIDE_CORES, ZONE_CORES = CORES[:2], CORES[2:]
RACKS = 3
NODES_IN_OTHER_ZONES = 3
DATAGRAM_BYTES = 1500


class SetUpFailed(Exception):
    pass


def run(*command):
    words = [str(word) for word in command]
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode:
        raise SetUpFailed(f"{' '.join(words)}: {done.stdout}{done.stderr}")


def core_list(cores):
    return ",".join(map(str, cores))


@dataclass(frozen=True)
class Place:
    zone: str
    rack: str
    machine: str
    host: str
    cores: list


@dataclass(frozen=True)
class Usage:
    cpu_s: float
    datagrams: float

    def __sub__(self, other):
        return Usage(self.cpu_s - other.cpu_s, self.datagrams - other.datagrams)

    def __mul__(self, factor):
        return Usage(self.cpu_s * factor, self.datagrams * factor)

    def each(self, count, unit):
        return f"{1000 * self.cpu_s / count:.2f} ms of CPU and {self.datagrams / count:.1f} datagrams for each {unit}"


class Zones:
    def __init__(self, folder, machines, per_machine):
        self.folder = folder
        self.machines = machines
        self.places = {}
        self.processes = {}
        for machine in range(machines):
            core = ZONE_CORES[machine % len(ZONE_CORES)]
            for n in range(per_machine):
                host = f"127.1.{machine}.{n + 1}"
                self.places[f"a{machine}-{n}"] = Place("a", f"ar{machine % RACKS}", f"am{machine}", host, [core])
        for number, zone in enumerate("bc", 2):
            for n in range(NODES_IN_OTHER_ZONES):
                host = f"127.{number}.{n}.1"
                self.places[f"{zone}{n}"] = Place(zone, f"{zone}r0", f"{zone}m{n}", host, OUTSIDE_CORES)

    def found(self, seats, idle_servers):
        """Starts the cluster with about so many seats on each node, and returns the number of volumes."""
        racks = sorted({(place.zone, place.rack) for place in self.places.values()})
        nodes = self.write(
            "nodes.csv",
            "node,zone,rack,machine,address",
            [(name, at.zone, at.rack, at.machine, f"{at.host}:7400") for name, at in self.places.items()],
        )
        idle = [(f"idle{i}", *racks[i % len(racks)]) for i in range(idle_servers)]
        servers = self.write("servers.csv", "server,zone,rack", [(f"s{r}", z, r) for z, r in racks] + idle)
        copies = self.draw_copies(racks, seats)
        volumes = self.write("volumes.csv", "volume,primary,secondary", [(f"v{i}", *c) for i, c in enumerate(copies)])

        run(LAUNCHER, "init", nodes, "--max-volumes", len(copies), "--no-wait")
        self.start(self.places, pinned=False)
        run(LAUNCHER, "init", nodes, "--servers", servers)
        run(LAUNCHER, "create", "--csv", volumes)
        for name, process in self.processes.items():
            # It fails if a thread ends meanwhile, and pins the others all the same.
            cores = core_list(self.places[name].cores)
            subprocess.run(["taskset", "-apc", cores, str(process.pid)], capture_output=True)
        return len(copies)

    def draw_copies(self, racks, seats):
        near = [f"s{rack}" for zone, rack in racks if zone == "a"]
        far = [f"s{rack}" for zone, rack in racks if zone != "a"]
        outside = 2 * NODES_IN_OTHER_ZONES
        crossing = outside * seats // 5  # Such a cell has five seats outside the zone, and two in it.
        within = ((len(self.places) - outside) * seats - 2 * crossing) // 7
        draw = random.Random(1)
        copies = [draw.sample(near, 2) for _ in range(within)]
        copies += [[draw.choice(near), draw.choice(far)] for _ in range(crossing)]
        draw.shuffle(copies)
        return copies

    def write(self, name, header, rows):
        (self.folder / name).write_text("".join(f"{line}\n" for line in [header, *map(",".join, rows)]))
        return self.folder / name

    def running_in_zone(self):
        return sorted(name for name in self.processes if self.places[name].zone == "a")

    def dead(self):
        return len(self.places) - len(self.processes)

    def start(self, names, pinned=True):
        for name in names:
            command = ["taskset", "-c", core_list(self.places[name].cores if pinned else CORES), LAUNCHER, "node"]
            command += ["--name", name, "--topology", self.folder / "nodes.csv"]
            command += ["--data", self.folder / name, "--marks", f"/dev/shm/{name}"]
            with open(self.folder / f"{name}.log", "w") as log:
                self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def listens(self, name):
        return "listens on" in (self.folder / f"{name}.log").read_text()

    def kill(self, names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def lose_mark(self, name):
        shutil.rmtree(f"/dev/shm/{name}", ignore_errors=True)

    def wipe(self, name):
        self.lose_mark(name)
        shutil.rmtree(self.folder / name)
        (self.folder / name).mkdir(0o700)

    def cap_datagrams(self, per_second):
        """Limits what each machine of the zone receives from the others. Every datagram counts as a full one."""
        run(*"tc qdisc add dev lo root handle 1: htb".split())
        rate = f"rate {per_second * DATAGRAM_BYTES * 8}bit mpu {DATAGRAM_BYTES} burst 30k cburst 30k"
        rule = "tc filter add dev lo parent 1: protocol ip"
        for machine in range(self.machines):
            lane, own = f"1:{machine + 1}", f"127.1.{machine}.0/24"
            run(*f"tc class add dev lo parent 1: classid {lane} htb {rate}".split())
            run(*f"tc qdisc add dev lo parent {lane} pfifo limit 1000".split())
            run(*f"{rule} prio 1 u32 match ip dst {own} match ip src {own} flowid 1:0".split())
            run(*f"{rule} prio 2 u32 match ip dst {own} flowid {lane}".split())

    def usage(self):
        """The CPU time of the running nodes, and the datagrams that anyone has sent."""
        ticks = 0
        for process in self.processes.values():
            fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
            ticks += int(fields[11]) + int(fields[12])
        names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:")
        return Usage(ticks / os.sysconf("SC_CLK_TCK"), int(counts[names.index("OutDatagrams")]))
