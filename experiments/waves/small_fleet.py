#!/usr/bin/env python3
"""Plays waves on a model of a fleet's machines, and prints their waits and what they cost. Run it as root.

Each machine has its own cores, network namespace, user-space tunnel and loop device, three nodes and a `play`.
Two machines make a rack. The first rack is cut off, and a wave of promotes comes each second. Then that rack returns,
and its deposed primaries check in bursts of 2 s.

Variants take turns by the second of the wall clock. The nodes and players get their names in -Dlab, which only
9489b37 with switches.patch reads. A variant whose name has `batch` runs the nodes under SCHED_BATCH.
"""

import argparse
import collections
import contextlib
import csv
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

NODES_PER_MACHINE = 3
SERVERS_PER_MACHINE = 40
FIRST_WAVE_S = 8
BURST_EVERY_S = 7
ROLES = {"node-": "loops", "tidepool-sync": "syncs", "tidepool-cli": "senders", "tunnel": "tunnel"}
Row = dict[str, str]


def run(*command: object) -> str:
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(f"{command}: {done.stdout[-700:]} {done.stderr[-700:]}")
    return done.stdout


def write(path: Path, header: str, rows: list[list[object]]) -> None:
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header.split(","), *rows])


def percentile(values: list[float], percent: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * percent / 100))]


def waits(rows: list[Row]) -> list[float]:
    return [(int(r["end_us"]) - int(r["due_us"])) / 1e3 if r["outcome"] in ("ok", "refused") else 1e4 for r in rows]


class Machine:
    def __init__(self, number: int, cores: list[int], folder: Path):
        self.number, self.name, self.rack = number, f"m{number}", f"r{(number + 1) // 2}"
        self.space, self.data = f"fleet{os.getpid()}-{number}", folder / f"data{number}"
        self.pinned = ["taskset", "-c", ",".join(map(str, cores)), "setsid"]
        self.inside = ["nsenter", f"--net=/run/netns/{self.space}", *self.pinned]

    def start(self, hub: str, tunnel: list[object], undo: contextlib.ExitStack) -> None:
        run("ip", "netns", "add", self.space)
        undo.callback(run, "ip", "netns", "del", self.space)
        self.data.mkdir()
        image = self.data.with_suffix(".img")
        run("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", image, "2G")
        run("mount", "-o", "loop", image, self.data)
        undo.callback(run, "umount", "--lazy", self.data)
        undo.callback(self.stop)
        self.disk = Path("/sys/block", Path(run("findmnt", "-no", "SOURCE", self.data).strip()).name, "stat")
        words = ["nsenter", f"--net=/run/netns/{hub}", *self.pinned, tunnel[0], self.number, tunnel[1]]
        self.tunnel = subprocess.Popen([str(word) for word in words])
        undo.callback(self.tunnel.kill)
        time.sleep(0.2)
        device = f"tun{self.number}"
        run("ip", "-n", hub, "link", "set", device, "netns", self.space)
        run("ip", "-n", self.space, "address", "add", f"10.9.0.{self.number}/24", "dev", device)
        run("ip", "-n", self.space, "link", "set", "lo", "up")
        self.set_link("up")

    def set_link(self, state: str) -> None:
        run("ip", "-n", self.space, "link", "set", f"tun{self.number}", state)

    def processes(self) -> list[int]:
        return [int(pid) for pid in run("ip", "netns", "pids", self.space).split()]

    def stop(self) -> None:
        for pid in self.processes():
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                mapped = {line.split()[-1] for line in Path(f"/proc/{pid}/maps").read_text().splitlines()}
                os.kill(pid, signal.SIGKILL)
                for mark in (name for name in mapped if name.startswith("/dev/shm/tidepool")):
                    os.unlink(mark)


class Meter:
    """Reads each thread's CPU and wake-ups, and the machines' datagrams and syncs."""

    def __init__(self, machines: list[Machine]):
        self.machines = machines
        self.insiders = [machine.processes() for machine in machines]
        pids = [pid for each in self.insiders for pid in each] + [machine.tunnel.pid for machine in machines]
        self.threads = []
        self.of_nodes: list[int] = []
        for pid in pids:
            names = {task: (task / "comm").read_text() for task in Path(f"/proc/{pid}/task").iterdir()}
            for task, name in names.items():
                role = next((role for start, role in ROLES.items() if name.startswith(start)), None)
                if role:
                    self.threads.append((role, os.open(task / "schedstat", os.O_RDONLY)))
                if role in ("loops", "syncs"):
                    self.of_nodes.append(int(task.name))

    def read(self) -> collections.Counter[str]:
        sums: collections.Counter[str] = collections.Counter()
        for role, file in self.threads:
            with contextlib.suppress(ProcessLookupError):
                ran_ns, _, runs = os.pread(file, 99, 0).split()
                sums[role + " us"] += int(ran_ns) // 1000
                sums[role + " runs"] += int(runs)
        for machine, pids in zip(self.machines, self.insiders):
            sums["flushes"] += int(machine.disk.read_text().split()[15])
            line = Path(f"/proc/{pids[0]}/net/dev").read_text().partition(f"tun{machine.number}:")[2].split()
            sums["in"] += int(line[1])
            sums["out"] += int(line[9])
            sums["dropped"] += int(line[11])
        return sums


def write_workload(folder: Path, machines: list[Machine], options: argparse.Namespace, return_s: int) -> None:
    draw = random.Random(options.seed)
    nodes = [[f"n{m.number}-{i}", "z1", m.rack, m.name] for m in machines for i in range(NODES_PER_MACHINE)]
    servers = [[f"s{m.number}-{i}", "z1", m.rack] for i in range(SERVERS_PER_MACHINE) for m in machines]
    lost = [server for server in servers if server[2] == "r1"]
    alive = [server for server in servers if server[2] != "r1"]
    volumes, events, deposed = [], [], []
    for wave in range(options.waves):
        for _ in range(options.promotes * (len(machines) - 2)):
            volume, gone, survivor = f"v{len(volumes)}", draw.choice(lost), draw.choice(alive)
            spare = draw.choice([server for server in draw.sample(alive, 40) if server[2] != survivor[2]])
            volumes.append([volume, *draw.sample([gone[0], survivor[0]], 2)])
            due_ms = 1000 * (FIRST_WAVE_S + wave) + draw.uniform(300, 450)
            events.append([due_ms, "promote", volume, survivor[0], 1, "", "", ""])
            if draw.random() < 0.5:  # In a storm, a wave meets the attaches of a smaller one.
                events.append([due_ms + draw.uniform(2000, 4000), "attach", volume, survivor[0], 2, "", "", spare[0]])
            deposed.append([volume, gone[0]])
    for burst in range(options.bursts):
        for volume, server in draw.sample(deposed, 2 * options.checks):
            due_ms = 1000 * (return_s + BURST_EVERY_S * burst) + draw.uniform(50, 2050)
            events.append([due_ms, "check", volume, server, 1, "", "", ""])
    folder.mkdir()
    write(folder / "nodes.csv", "node,zone,rack,machine", nodes)
    addressed = [[*node, f"10.9.0.{node[3][1:]}:{15100 + 10 * int(node[0][-1])}"] for node in nodes]
    write(folder / "topology.csv", "node,zone,rack,machine,address", addressed)
    write(folder / "servers.csv", "server,zone,rack", servers)
    write(folder / "volumes.csv", "volume,primary,secondary", volumes)
    rows = sorted([round(event[0], 3), *event[1:]] for event in events)
    write(folder / "events.csv", "at_ms,action,target,server,epoch,key,expect,value", rows)


def report(kind: str, variants: list[str], turns: dict[str, list[tuple[list[Row], collections.Counter[str]]]]) -> None:
    columns = ["in", "out", "dropped", "flushes", "loops runs", "loops us", "syncs us", "senders us", "tunnel us"]
    print(f"{kind}: p50, each turn's p99 (quartiles), longest, tries; for each:", ", ".join(columns))
    for variant in filter(turns.__contains__, variants):
        rows = [row for each, _ in turns[variant] for row in each]
        tails = [percentile(waits(each), 99) for each, _ in turns[variant]]
        costs = sum((cost for _, cost in turns[variant]), collections.Counter())
        print(
            f"{variant} {statistics.median(waits(rows)):.1f}",
            "{1:.1f}({0:.0f}-{2:.0f})".format(*(percentile(tails, p) for p in (25, 50, 75))),
            f"{max(waits(rows)):.0f} {sum(int(row['attempts']) for row in rows) / len(rows):.2f};",
            *(f"{costs[column] / len(rows):.{0 if column.endswith('us') else 1}f}" for column in columns),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("--variants", default="main")
    parser.add_argument("--machines", type=int, default=16)
    parser.add_argument("--waves", type=int, default=20)
    parser.add_argument("--promotes", type=int, default=80, help="in a wave, for each live machine")
    parser.add_argument("--bursts", type=int, default=1)
    parser.add_argument("--checks", type=int, default=4000, help="in a burst, for each returning machine")
    parser.add_argument("--tunnel-ns", type=int, default=10_000, help="what a packet costs beyond its system calls")
    parser.add_argument("--cores", type=int, default=2, help="for each machine")
    parser.add_argument("--ready-s", type=int, default=18, help="for the players to get ready")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    options = parser.parse_args()
    variants = options.variants.split(",")
    launcher, cores = options.checkout.resolve() / "tidepool", sorted(os.sched_getaffinity(0))
    return_s = FIRST_WAVE_S + options.waves + 5
    with contextlib.ExitStack() as undo, ThreadPoolExecutor(options.machines) as pool:
        folder = Path(undo.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        work, history = folder / "workload", folder / "history.csv"
        os.environ.update(TIDEPOOL_CLUSTER=str(folder / "cluster"), JAVA_TOOL_OPTIONS=f"-Dlab={options.variants}")
        tunnel = Path(undo.enter_context(tempfile.TemporaryDirectory()), "tunnel")
        run("cc", "-O2", "-o", tunnel, Path(__file__).with_name("tunnel.c"))
        hub = f"fleet{os.getpid()}"
        run("ip", "netns", "add", hub)
        undo.callback(run, "ip", "netns", "del", hub)
        run("ip", "-n", hub, "link", "set", "lo", "up")
        machines = [
            Machine(i + 1, [cores[(options.cores * i + j) % len(cores)] for j in range(options.cores)], folder)
            for i in range(options.machines)
        ]
        for machine in machines:
            machine.start(hub, [tunnel, options.tunnel_ns], undo)
        lost, alive = machines[:2], machines[2:]
        write_workload(work, machines, options, return_s)
        init = [
            *alive[0].inside,
            launcher,
            "init",
            "--testing",
            work / "topology.csv",
            "--servers",
            work / "servers.csv",
        ]
        run(*init, "--max-volumes=200000", "--no-wait")
        up = [launcher, "up", "--no-api", "--replicas=100000", "--topology", work / "topology.csv"]
        list(pool.map(lambda m: run(*m.inside, *up, "--machine", m.name, "--data", m.data), machines))
        run(*init, "--max-volumes=200000")
        run(*alive[0].inside, launcher, "create", "--csv", work / "volumes.csv")
        run(launcher, "split", work, folder / "shares")

        start = int(time.time()) + options.ready_s
        start += -(start + return_s) % BURST_EVERY_S
        iso = time.strftime("%FT%TZ", time.gmtime(start))
        play = [launcher, "play", "--clock-node=n3-0", f"--start={iso}"]
        parts = [folder / f"{machine.name}.csv" for machine in machines]
        players = [
            pool.submit(run, *m.inside, *play, "--history", part, folder / "shares" / m.name)
            for m, part in zip(machines, parts)
        ]

        def at(second: float) -> None:
            time.sleep(max(0, start + second - time.time()))

        def measure(meter: Meter, second: int, length_s: float) -> tuple[str, int, float, collections.Counter[str]]:
            variant = variants[(start + second) // (1 if length_s < 1 else BURST_EVERY_S) % len(variants)]
            at(second + 0.02)
            for thread in meter.of_nodes:
                os.sched_setscheduler(thread, os.SCHED_BATCH if "batch" in variant else 0, os.sched_param(0))
            at(second + (0.25 if length_s < 1 else 0))
            before = meter.read()
            at(second + length_s)
            return variant, second, length_s, meter.read() - before

        at(0.5)
        for player in players:
            if player.done():
                player.result()
        for machine in lost:
            machine.set_link("down")
        of_alive, of_lost = Meter(alive), Meter(lost)
        waves = [measure(of_alive, FIRST_WAVE_S + wave, 0.6) for wave in range(options.waves)]
        at(return_s - 0.05)
        for machine in lost:
            machine.set_link("up")
        bursts = [measure(of_lost, return_s + BURST_EVERY_S * burst, 5) for burst in range(options.bursts)]
        for player in players:
            player.result()

        merged = run(launcher, "merge", "--history", history, *parts)
        run(launcher, "verify", work, history, "--clock-error-us", merged.split()[-1])
        with open(history) as file:
            rows = list(csv.DictReader(file))
        for op, measured in (("promote", waves[len(variants) :]), ("check", bursts)):
            turns = collections.defaultdict(list)
            for variant, second, length_s, cost in measured:
                own = [row for row in rows if row["op"] == op and 0 <= int(row["due_us"]) / 1e6 - second < length_s]
                turns[variant].append((own, cost))
            report(op, variants, turns)
        first = [row for row in rows if row["op"] == "check" and int(row["due_us"]) < 1e6 * (return_s + 5)]
        print("the return itself:", bursts[0][0], [round(percentile(waits(first), p)) for p in (50, 99, 100)])
        print("verified, seed", options.seed)


if __name__ == "__main__":
    main()
