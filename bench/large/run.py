#!/usr/bin/env python3
"""Times the work that grows with the volumes on one machine's cluster, checks each result, and promotes meanwhile.

usage: run.py FOLDER STEP... [--volumes N] [--nodes N] [--servers N]

The cluster stays in FOLDER from one call to the next, so end with the step `erase`. All of it, at 20,000,000 volumes:

    run.py /tmp/large write up create status server list backup restart status server erase up restore list erase

The step `streams` opens a stream for each server at once. It needs about 4 KB for each copy.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import zlib
from collections.abc import Callable, Iterable
from pathlib import Path

HERE = Path(__file__).resolve().parent
ZONES = 3
# Their records change all the time, so only their number is checked.
BUSY = 500

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("folder", type=Path)
parser.add_argument("steps", nargs="+")
parser.add_argument("--volumes", type=int, default=20_000_000)
parser.add_argument("--nodes", type=int, default=36)
parser.add_argument("--servers", type=int, default=40_000)
parser.add_argument("--seat-bytes", type=int, default=400, help="of heap. `up` gives 2,048, which leaves room for keys")
parser.add_argument("--launcher", default=str(HERE.parent.parent / "tidepool"))
args = parser.parse_args()
work: Path = args.folder.resolve()
os.environ["TIDEPOOL_CLUSTER"] = str(work / "cluster")


def digest(name: bytes, primary: bytes, secondary: bytes) -> int:
    return 1 if name.startswith(b"busy") else zlib.crc32(b",".join((name, primary, secondary)))


def write() -> str:
    """The input, and what a right answer adds up to."""
    racks = min(4, args.nodes // ZONES)
    sites = [f"z{zone},z{zone}-r{rack}" for rack in range(racks) for zone in range(ZONES)]
    nodes = "".join(f"n{i},{sites[i % len(sites)]},m{i}\n" for i in range(args.nodes))
    servers = "".join(f"s{i},{sites[i % len(sites)]}\n" for i in range(args.servers))
    work.mkdir(parents=True, exist_ok=True)
    (work / "nodes.csv").write_text("node,zone,rack,machine\n" + nodes)
    (work / "servers.csv").write_text(f"server,zone,rack\n{servers}busy0,{sites[0]}\nbusy1,{sites[1]}\n")
    draw, names = random.Random(args.volumes), [b"s%d" % i for i in range(args.servers)]
    # For each server, and then for all. A restore keeps only the primaries.
    created, restored = [0] * args.servers + [BUSY], [0] * args.servers + [BUSY]
    with open(work / "volumes.csv", "wb") as file:
        file.write(b"volume,primary,secondary\n" + b"".join(b"busy%d,busy0,busy1\n" % i for i in range(BUSY)))
        for i in range(args.volumes - BUSY):
            first = int(draw.random() * args.servers)
            second = (first + 1 + int(draw.random() * (args.servers - 1))) % args.servers
            head = b"v%d,%s," % (i, names[first])
            file.write(head + names[second] + b"\n")
            alone = zlib.crc32(head)
            paired = zlib.crc32(names[second], alone)
            for at in first, -1:
                created[at] += paired
                restored[at] += alone
            created[second] += paired
    (work / "create.sums").write_text("\n".join(map(str, created)))
    (work / "restore.sums").write_text("\n".join(map(str, restored)))
    (work / "facts.json").write_text(json.dumps({"volumes": args.volumes, "nodes": args.nodes}))
    return ""


def fact(name: str) -> int:
    return int(json.loads((work / "facts.json").read_text())[name])


def pids() -> list[int]:
    found = [int(path.read_text()) for path in sorted(work.glob("nodes/*/pid"))]
    return [pid for pid in found if Path(f"/proc/{pid}").exists()]


def node_seconds() -> float:
    ticks = sum(int(field) for pid in pids() for field in Path(f"/proc/{pid}/stat").read_text().split()[13:15])
    return ticks / os.sysconf("SC_CLK_TCK")


def tidepool(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([args.launcher, *map(str, words)], capture_output=True, text=True, check=False)


def ending(done: subprocess.CompletedProcess[str]) -> str:
    return "" if done.returncode == 0 else f"FAILED with {done.returncode}: {done.stdout[-300:]} {done.stderr[-400:]}"


def java(*words: object) -> list[str]:
    """Runs Crowd.java on the jar of the nodes."""
    arguments = Path(f"/proc/{pids()[0]}/cmdline").read_text().split("\0")
    jar = Path(arguments[arguments.index("-cp") + 1])
    flags = ["-XX:+UseParallelGC", f"-Djffi.boot.library.path={jar.parent}/jni", "-cp", str(jar)]
    return ["java", *flags, str(HERE / "Crowd.java"), str(work / "cluster"), *map(str, words)]


def up() -> str:
    heap_mib = 350 + fact("volumes") * 7 // fact("nodes") * args.seat_bytes // 2**20
    os.environ["TIDEPOOL_NODE_JAVA_OPTS"] = f"-Xmx{heap_mib}m " + extra_flags
    founding = ["--topology", work / "nodes.csv", "--servers", work / "servers.csv", "--max-volumes", fact("volumes")]
    return ending(
        tidepool("up", "--no-api", "--no-rehearsal", "--data", work / "nodes", *([] if pid_files() else founding))
    )


def pid_files() -> bool:
    return any(work.glob("nodes/*/pid"))


def down(*more: str) -> str:
    promoter.stop()
    return ending(tidepool("down", "--data", work / "nodes", *more))


def size() -> str:
    seats = 7 * fact("volumes")
    pages = sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids())
    disk = sum(path.stat().st_blocks * 512 for path in work.glob("nodes/*/data/**/*"))
    return f"a seat has {pages * os.sysconf('SC_PAGE_SIZE') // seats} bytes resident and {disk // seats} on disk"


def status() -> str:
    done = tidepool("status", "--json")
    counted = json.loads(done.stdout or "{}").get("cells", {}).get("volumes")
    return ending(done) or ("" if counted == fact("volumes") else f"FAILED: it counts {counted}")


def sum_of(lines: Iterable[bytes]) -> int:
    """A line is `v1: epoch 1, primary s1, secondary s2`."""
    rows = (line.replace(b",", b"").split() for line in lines)
    return sum(digest(row[0][:-1], row[4], row[6] if row[5] == b"secondary" else b"") for row in rows if len(row) > 5)


def sums() -> list[int]:
    return [int(line) for line in (work / "sums").read_text().split()]


def fill(command: str, *words: object) -> str:
    (work / "sums").write_text((work / f"{command}.sums").read_text())
    return ending(tidepool(command, *words)) or size()


def listed(expected: int, *conditions: str) -> str:
    with subprocess.Popen([args.launcher, "list", *conditions], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as run:
        assert run.stdout and run.stderr
        found, notes = sum_of(run.stdout), run.stderr.read().decode().strip()
    return notes if run.returncode == 0 and found == expected else f"FAILED with {run.returncode}: {notes[-400:]}"


def server() -> str:
    chosen = random.randrange(len(sums()) - 1)
    return listed(sums()[chosen], "--server", f"s{chosen}")


def backup() -> str:
    (work / "backup").unlink(missing_ok=True)
    (work / "old-cluster").write_bytes((work / "cluster").read_bytes())
    (work / "old-cluster").chmod(0o600)
    done = tidepool("backup", work / "backup")
    whole = f"saved {fact('volumes')} volumes" in done.stdout
    return ending(done) or (f"{(work / 'backup').stat().st_size >> 20} MiB" if whole else f"FAILED: {done.stdout}")


def death() -> str:
    """Kills a node, and waits until every cell has seven members again."""
    os.kill(pids()[-1], signal.SIGKILL)
    while json.loads(tidepool("status", "--json").stdout)["repair"]["cells_short"] > 0:
        time.sleep(5)
    return ""


def streams() -> str:
    done = subprocess.run(java("streams", work / "sums"), capture_output=True, text=True, check=False)
    return ending(done) or done.stdout.strip()


class Promoter:
    """Keeps Crowd.java promoting, and collects the waits."""

    def __init__(self) -> None:
        self.process: subprocess.Popen[str] | None = None
        self.waits: list[float] = []

    def start(self) -> None:
        if self.process is None:
            self.process = subprocess.Popen(java("promotes", BUSY), stdout=subprocess.PIPE, text=True)
            assert self.process.stdout
            self.process.stdout.readline()
            threading.Thread(target=self.listen, args=(self.process.stdout,), daemon=True).start()

    def listen(self, lines: Iterable[str]) -> None:
        for line in lines:
            self.waits.append(float(line))

    def stop(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process = None


STEPS: dict[str, Callable[[], str]] = {
    "write": write,
    "up": up,
    "create": lambda: fill("create", "--csv", work / "volumes.csv"),
    "size": size,
    "wait": lambda: time.sleep(20) or "",  # type: ignore[func-returns-value]
    "status": status,
    "server": server,
    "list": lambda: listed(sums()[-1]),
    "backup": backup,
    "restore": lambda: fill("restore", work / "backup", "--trust-records", "--key", work / "old-cluster"),
    "streams": streams,
    "death": death,
    "restart": lambda: down() or up(),
    "down": down,
    "erase": lambda: down("--erase"),
}
BESIDE_PROMOTES = {"list", "backup", "streams", "death"}
extra_flags = os.environ.get("TIDEPOOL_NODE_JAVA_OPTS", "")
promoter, failed = Promoter(), False
if unknown := set(args.steps) - set(STEPS):
    parser.error(f"no such step: {', '.join(unknown)}; there are {', '.join(STEPS)}")
try:
    for step in args.steps:
        if step in BESIDE_PROMOTES:
            promoter.start()
        promoter.waits.clear()
        began, nodes_before, own_before = time.monotonic(), node_seconds(), sum(os.times()[2:4])
        result = STEPS[step]()
        seconds, waits = time.monotonic() - began, promoter.waits[:]
        print(
            f"{step}: {seconds:.1f} s at a load of {os.getloadavg()[0]:.0f};",
            f"CPU {max(0, node_seconds() - nodes_before):.1f} s in nodes and {sum(os.times()[2:4]) - own_before:.1f} s in the command;",
            f"{len(waits)} promotes, the longest {max(waits):.0f} ms;" if waits else "",
            result,
            flush=True,
        )
        failed |= result.startswith("FAILED")
finally:
    promoter.stop()
sys.exit(failed)
