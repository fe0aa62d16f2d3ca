#!/usr/bin/env python3
"""Measures supervised volumes: an idle pair's cost, a guest's reads, and its stall when the primary dies.

Seven nodes, the servers and one host share this machine, in namespaces of their own. It needs root and QEMU.
With --last-release it measures 0.8.0, whose host runs a `connect` for each guest.
It exits with 1 if a write is lost.
"""
import argparse
import itertools
import json
import os
import re
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

HOME = Path(__file__).resolve().parents[1]
sys.dont_write_bytecode = True
sys.path.append(str(HOME / "drivers/conform"))
from fleet import Fleet, Server, run  # noqa: E402
from ledger import BLOCK_BYTES, READ, WRITE, Host  # noqa: E402

FIRST_PORT = 20000


def until(condition: Callable[[], object], seconds: float = 600) -> None:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            raise TimeoutError
        time.sleep(0.5)


class Guest(threading.Thread):
    """Writes a block, and rests."""

    def __init__(self, number: int, rest_s: float) -> None:
        super().__init__(daemon=True)
        self.host, self.rest_s = Host(f"v{number}", ("127.0.0.1", FIRST_PORT + number)), rest_s
        self.blocks: dict[int, bytes] = {}
        self.writes, self.going = 0, True
        self.start()

    def run(self) -> None:
        time.sleep(self.rest_s * (hash(self.host.volume) % 100) / 100)
        while self.going:
            block, data = self.writes % 16, os.urandom(8) * (BLOCK_BYTES // 8)
            self.host.ask(WRITE, block, data)
            self.blocks[block] = data
            self.writes += 1
            time.sleep(self.rest_s)

    def lost(self) -> int:
        self.join()
        return sum(self.host.ask(READ, block) != data for block, data in self.blocks.items())


def cpu_s(processes: list[int]) -> float:
    ticks = (Path(f"/proc/{each}/stat").read_text().rsplit(")", 1)[1].split()[11:13] for each in processes)
    return sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK")


def memory_mib(processes: list[int]) -> int:
    """Pages that several processes share count once."""
    tables = (Path(f"/proc/{each}/smaps_rollup").read_text() for each in processes)
    return sum(int(re.findall(r"Pss:\s+(\d+)", table)[0]) for table in tables) >> 10


def attach(number: int) -> None:
    """As `connect --attach` does, without a JVM for each."""
    wanted = {"volume": f"v{number}", "listen": f"127.0.0.1:{FIRST_PORT + number}", "users": []}
    with socket.socket(socket.AF_UNIX) as host:
        host.connect("host/connect.sock")
        host.sendall(json.dumps({"attach": wanted, "detach": None}).encode())
        host.shutdown(socket.SHUT_WR)
        answer = json.load(host.makefile())
    assert not answer["failure"], answer["failure"]


def are_paired(fleet: Fleet, count: int) -> bool:
    return sum(bool(each["secondary"] and each["epoch"] > 1) for each in fleet.records().values()) == count


class LastRelease(Fleet):
    def tidepool(self, arguments: str) -> str:
        return super().tidepool(arguments.replace(" --prefix=", ""))

    def spawn(self, log: str, *command: str) -> subprocess.Popen[bytes]:
        return super().spawn(log, *itertools.takewhile(lambda word: word != "--trash-hours", command))


def create_volumes(fleet: Fleet, count: int) -> None:
    Path("volumes.csv").write_text("volume,primary,secondary\n" + "".join(f"v{i},s1,s2\n" for i in range(count)))
    fleet.tidepool("create --csv volumes.csv")
    for i in range(count):
        for key, value in ("size", "1M"), ("writers", "hosts"):
            put = json.dumps({"volume": f"v{i}", "server": "s1", "epoch": 1, "key": key, "value": value})
            call = f"curl -sf --retry 30 --retry-all-errors --unix-socket s1/agent.sock -HIdempotency-Key:{time.time():.6f}-{i}"
            run(*call.split(), "--noproxy", "*", "--json", put, "http://localhost/v1/put")


def connect_each(fleet: Fleet, options: argparse.Namespace) -> list[int]:
    """A primary that starts with a volume's empty folder opens it, as if a host had asked."""
    fleet.servers["s1"].stop()
    for number in range(options.volumes):
        Path(f"s1/volumes/v{number}").mkdir(exist_ok=True)
    fleet.servers["s1"].start()
    return [fleet.connect(f"v{number}", f"127.0.0.1:{FIRST_PORT + number}").pid for number in written(options)]


def written(options: argparse.Namespace) -> range:
    return range(0, options.volumes, max(1, options.volumes // options.guests))


def attach_all(fleet: Fleet, count: int) -> list[int]:
    host = fleet.spawn("host", str(HOME / "tidepool"), *"connect --serve host --cluster hosts.credential".split())
    until(Path("host/connect.sock").exists)
    for first in range(0, count, 16):
        numbers = range(first, min(count, first + 16))
        for number in numbers:
            attach(number)
        guests = [Guest(number, 0.5) for number in numbers]
        for guest in guests:
            until(lambda: guest.writes)
            guest.going = False
    return [host.pid]


def idle(groups: dict[str, list[int]]) -> None:
    time.sleep(20)
    before = {name: [cpu_s(processes[:1]), cpu_s(processes)] for name, processes in groups.items()}
    time.sleep(20)
    for name, processes in groups.items():
        java, whole = (5 * (cpu_s(some) - was) for some, was in zip((processes[:1], processes), before[name]))
        print(
            f"idle {name}: {len(processes)} processes, {whole:.1f}% of a core and {memory_mib(processes)} MiB,"
            f" of which Java has {java:.1f}% and {memory_mib(processes[:1])} MiB"
        )


def reads(fleet: Fleet) -> None:
    """A mirror is never read, so a plain daemon on the same server stands for a plain mirror."""
    server = fleet.servers["s1"]
    Path("plain.raw").write_bytes(os.urandom(1 << 20))
    plain = f"qemu-storage-daemon --blockdev file,node-name=v0,filename=plain.raw --nbd-server addr.type=inet,addr.host={server.host},addr.port=9000"
    daemon = fleet.spawn("plain", *server.inside, *plain.split(), "--export", "nbd,id=v0,node-name=v0")
    Host("v0", ("127.0.0.1", FIRST_PORT)).ask(WRITE, 0, os.urandom(1 << 20))
    rates: dict[str, list[int]] = {f"127.0.0.1:{FIRST_PORT}": [], f"{server.host}:9000": []}
    for _ in range(9):
        for address, runs in rates.items():
            said = run(*f"qemu-img bench -f raw -c 5000 -d 1 -s 4k nbd://{address}/v0".split())
            runs.append(round(5_000 / float(re.findall(r"completed in ([\d.]+)", said)[0])))
    daemon.kill()
    ours, theirs = (runs[6:] for runs in rates.values())  # The first runs warm Java up.
    print(f"reads of 4 KiB a second: {ours}, plain {theirs}: {statistics.median(ours) / statistics.median(theirs):.2f}")


def death(fleet: Fleet, victim: Server, silent: bool, options: argparse.Namespace) -> int:
    numbers = written(options)
    guests = [Guest(number, max(0.1, len(numbers) / 300)) for number in numbers]
    until(lambda: all(each.writes > 3 for each in guests))
    cpu = {
        each.name: (each.processes(), cpu_s(each.processes()))
        for each in fleet.servers.values()
        if each.agent.poll() is None
    }
    time.sleep(5)
    for name, (processes, was) in cpu.items():
        print(f"{name} under {len(guests)} guests: {20 * (cpu_s(processes) - was):.0f}% of a core")
    assert are_paired(fleet, options.volumes), "the guests' load has broken pairs, so a death would show nothing"
    role = "primary" if fleet.records()["v0"]["primary"] == victim.name else "secondary"
    if silent:
        victim.cut("output", "drop")
    for guest in guests:
        guest.host.longest_wait = 0
    began = time.time()
    victim.agent.kill()
    writes = [each.writes for each in guests]
    until(lambda: all(each.writes > count + 2 for each, count in zip(guests, writes)))
    until(lambda: all(victim.name not in each.values() for each in fleet.records().values()))
    waits = sorted(each.host.longest_wait for each in guests)
    print(
        f"the {role} of {options.volumes} {'falls silent' if silent else 'is killed'} at {began:.3f}: {len(guests)} guests' longest waits"
        f" are {waits[0]:.2f} to {waits[-1]:.2f} s, and the median is {statistics.median(waits):.2f} s"
    )
    for guest in guests:
        guest.going = False
    victim.agent.wait()
    victim.heal()
    victim.wipe()
    return sum(each.lost() for each in guests)


def measure(options: argparse.Namespace) -> int:
    home, kind = (options.last_release, LastRelease) if options.last_release else (HOME, Fleet)
    fleet = kind(str(home / "tidepool"), str(home / "drivers/qemu.py"))
    fleet.servers["s3"].kill()  # So each volume has the same two servers, which is the worst case.
    fleet.tidepool("cordon server:s3")
    create_volumes(fleet, options.volumes)
    host = connect_each(fleet, options) if options.last_release else attach_all(fleet, options.volumes)
    pair, lost = [fleet.servers["s1"], fleet.servers["s2"]], 0
    for step in options.steps.split(","):
        until(lambda: are_paired(fleet, options.volumes))
        if step == "idle":
            idle({"primary": pair[0].processes(), "secondary": pair[1].processes(), "host": host})
        elif step == "reads":
            reads(fleet)
        elif step == "alone":  # An only copy's reads wait for no mirror.
            pair[1].kill()
            reads(fleet)
            pair[1].start()
        elif step == "kill-secondary":
            lost += death(fleet, pair[1], False, options)
            pair[1].start()
        else:
            lost += death(fleet, pair[0], step == "silence", options)
            pair[0].start()
            pair.reverse()
    print(f"lost writes: {lost}")
    return min(lost, 1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("volumes", type=int)
    parser.add_argument("--guests", type=int, default=10, help="How many of the volumes are written at a death.")
    parser.add_argument(
        "--steps", default="idle,reads,kill,silence", help="Or alone, kill-secondary. Default: %(default)s."
    )
    parser.add_argument(
        "--last-release", type=lambda text: Path(text).resolve(), metavar="DIR", help="From .ci/release."
    )
    parser.add_argument("--keep", metavar="DIR", help="Work in this folder, and leave the logs there.")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        os.chdir(options.inside)
        return measure(options)
    run(
        str((options.last_release or HOME) / "tidepool"), "archive-classes"
    )  # A checkout builds while it has a network.
    private = "setpriv --pdeathsig=KILL unshare --net --pid --mount-proc --kill-child".split()
    with tempfile.TemporaryDirectory(prefix="tidepool-bench-") as scratch:
        return subprocess.call([*private, sys.executable, "-u", *sys.argv, "--inside", options.keep or scratch])


sys.exit(main())
