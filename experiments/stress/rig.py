"""Writes workloads, plays them with `tidepool replay`, verifies each history, and reads the counters meanwhile."""
import atexit
import collections
import csv
import json
import math
import os
import random
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

HERE = Path(__file__).resolve().parent
TIDEPOOL = Path.cwd() / "tidepool"
CORES = len(os.sched_getaffinity(0))
TICKS = os.sysconf("SC_CLK_TCK")
SEED = int(os.environ.get("SEED", 7101))
Row = collections.namedtuple("Row", "op volume server key due start end outcome wait tries redirects hints")
Sample = collections.namedtuple("Sample", "at nodes callers sent dropped stolen")


def scratch():
    """A folder on TMPDIR's disk. It goes at the end, unless KEEP is set."""
    folder = Path(tempfile.mkdtemp(prefix="tidepool-stress-"))
    if os.environ.get("KEEP"):
        print("keeping", folder, flush=True)
    else:
        atexit.register(shutil.rmtree, folder, ignore_errors=True)
    return folder


def tidepool(*args, check=True, timeout=None, env=None):
    done = subprocess.run(
        [TIDEPOOL, *map(str, args)], capture_output=True, text=True, timeout=timeout, env={**os.environ, **(env or {})}
    )
    if check and done.returncode:
        sys.exit(f"tidepool {args[0]} ended with {done.returncode}: {done.stdout[-400:]} {done.stderr[-400:]}")
    return done


def write_csv(path, header, rows):
    with open(path, "w", newline="") as file:
        out = csv.writer(file, lineterminator="\n")
        out.writerow(header.split(","))
        out.writerows(rows)


class Plan:
    """A fleet and its events. By default a rack has three nodes, so repair waits for it, as in production."""

    def __init__(self, racks=2, nodes_a_rack=3, servers_a_rack=600, zones=3, seed=SEED):
        self.random = random.Random(seed)
        self.zone = {f"z{z}-r{r}": f"z{z}" for z in range(1, zones + 1) for r in range(1, racks + 1)}
        self.nodes, self.rack_of, self.servers = [], {}, collections.defaultdict(list)
        for rack, zone in self.zone.items():
            for _ in range(nodes_a_rack):
                self.nodes.append((f"n{len(self.nodes) + 1}", zone, rack, f"m{len(self.nodes) + 1}"))
            for _ in range(servers_a_rack):
                name = f"s{len(self.rack_of) + 1}"
                self.rack_of[name] = rack
                self.servers[rack].append(name)
        self.volumes, self.events, self.values = [], [], 0

    def nodes_in(self, rack):
        return [node[0] for node in self.nodes if node[2] == rack]

    def server_in(self, racks):
        return self.random.choice(self.servers[self.random.choice(racks)])

    def peer_of(self, server, avoid=()):
        """A third of the pairs span two zones."""
        rack = self.rack_of[server]
        others = [r for r in self.zone if r != rack and r not in avoid]
        far = self.random.random() < 0.33
        return self.server_in([r for r in others if (self.zone[r] != self.zone[rack]) == far] or others)

    def volume(self, primary, secondary):
        self.volumes.append((f"v{len(self.volumes) + 1}", primary, secondary))
        return self.volumes[-1]

    def spread(self, count, avoid=()):
        racks = [rack for rack in self.zone if rack not in avoid]
        return [
            self.volume(first, self.peer_of(first, avoid)) for first in (self.server_in(racks) for _ in range(count))
        ]

    def halved_by(self, rack, count, avoid=()):
        """New volumes with one copy in this rack, as (volume, survivor, lost copy). Half lose their primary."""
        found = []
        for _ in range(count):
            lost = self.server_in([rack])
            survivor = self.peer_of(lost, avoid)
            pair = (lost, survivor) if self.random.random() < 0.5 else (survivor, lost)
            found.append((self.volume(*pair)[0], survivor, lost))
        return found

    def add(self, at, action, target, server="", epoch="", key="", expect="", value=""):
        self.events.append((round(at, 3), action, target, server, epoch, key, expect, value))

    def value(self, size=0):
        self.values += 1
        return f"x{self.values}".ljust(size, "_")

    def arrivals(self, start, end, rate):
        at = start
        while rate and (at := at + self.random.expovariate(rate / 1000)) < end:
            yield at

    def mixed(self, at, volume, writes=0.2):
        name, primary, _ = volume
        if self.random.random() < writes:
            self.add(at, "put", name, primary, 1, f"k{self.random.randrange(4)}", "", self.value())
        elif self.random.random() < 0.5:
            self.add(at, "check", name, primary, 1)
        else:
            self.add(at, "get", name, primary, "", f"k{self.random.randrange(4)}")

    def traffic(self, start, end, rate, volumes, writes=0.2):
        for at in self.arrivals(start, end, rate):
            self.mixed(at, self.random.choice(volumes), writes)

    def isolate(self, at, selector):
        self.add(at, "cut", selector, value="all")
        self.add(at, "cut", "all", value=selector)

    def wave_time(self, start):
        """Four waves of 125 ms, 1.5 s apart, with the shares of the benchmark's. The third is the crest."""
        return start + 1500 * self.random.choices(range(4), (23, 22, 43, 12))[0] + self.random.uniform(0, 125)

    def storm(self, start, halved, avoid, attach=True):
        """Each survivor promotes in a wave, and attaches a new copy 2 to 4 s later."""
        for volume, survivor, _ in halved:
            at = self.wave_time(start)
            self.add(at, "promote", volume, survivor, 1)
            if attach:
                self.add(
                    at + self.random.uniform(2000, 4000),
                    "attach",
                    volume,
                    survivor,
                    2,
                    value=self.peer_of(survivor, avoid),
                )

    def come_back(self, start, halved):
        for volume, _, lost in halved:
            self.add(start + self.random.uniform(0, 2000), "check", volume, lost, 1)

    def write(self, folder):
        folder.mkdir(parents=True, exist_ok=True)
        write_csv(folder / "nodes.csv", "node,zone,rack,machine", self.nodes)
        write_csv(folder / "servers.csv", "server,zone,rack", ((s, self.zone[r], r) for s, r in self.rack_of.items()))
        write_csv(folder / "volumes.csv", "volume,primary,secondary", self.volumes)
        write_csv(
            folder / "events.csv",
            "at_ms,action,target,server,epoch,key,expect,value",
            sorted(self.events, key=lambda e: e[0]),
        )
        return folder


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / TICKS


def resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 2**20


def datagrams():
    """Sent, and dropped at full sockets. They count the whole network namespace."""
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Udp:")
    )
    counts = dict(zip(names, values))
    return int(counts["OutDatagrams"]), int(counts["RcvbufErrors"])


def stolen_seconds():
    return int(Path("/proc/stat").read_text().split()[8]) / TICKS


class Run:
    """One replay. Times are in ms of the workload; those of the counters may be half a second off."""

    def __init__(self, folder, env=None):
        self.folder, self.history = folder, folder / "run.csv"
        self.notes, self.samples, self.rows, self.origin, self.verdict = [], [], [], None, "NOT VERIFIED"
        self.playing, self.written = threading.Event(), threading.Event()
        self.env = {**os.environ, **(env or {})}
        # Replay warms its nodes up only if it sees 8 cores, and would take an eighth of all memory.
        if CORES <= 8:
            self.env.setdefault("TIDEPOOL_JAVA_OPTS", "-XX:ActiveProcessorCount=8 -Xms4g -Xmx6g")
        self.token = None
        self.began = time.monotonic()
        self.process = subprocess.Popen(
            [TIDEPOOL, "replay", folder, "--history", self.history, "--scratch", folder],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            env=self.env,
        )
        atexit.register(self.process.kill)
        threading.Thread(target=self._listen, daemon=True).start()
        threading.Thread(target=self._sample, daemon=True).start()

    def _listen(self):
        for line in self.process.stderr:
            self.notes.append(line.strip())
            if line.startswith("playing "):
                self.origin = time.monotonic() + 0.3
                self.playing.set()
            if line.startswith("wrote "):
                self.written.set()
        self.playing.set()
        self.written.set()

    def nodes(self):
        """Process ids, by node."""
        found = {}
        for children in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            try:
                for pid in children.read_text().split():
                    if name := re.search(r"\0--name=(\w+)", Path(f"/proc/{pid}/cmdline").read_text()):
                        found[name[1]] = int(pid)
            except OSError:
                pass
        return found

    def _sample(self):
        self.playing.wait()
        used, pids, turn = {}, {}, 0
        while not self.written.is_set():
            pids, turn = self.nodes() if turn % 8 == 0 else pids, turn + 1
            for name, pid in pids.items():
                try:
                    used[name, pid] = cpu_seconds(pid)
                except OSError:
                    pass
            try:
                self.samples.append(
                    Sample(self.now(), dict(used), cpu_seconds(self.process.pid), *datagrams(), stolen_seconds())
                )
            except OSError:
                return
            time.sleep(0.25)

    def now(self):
        return (time.monotonic() - self.origin) * 1000

    def wait_until(self, at):
        self.playing.wait()
        if self.origin is None:
            sys.exit("the replay broke down: " + " | ".join(self.notes[-6:]))
        time.sleep(max(0, at - self.now()) / 1000)

    def cluster(self):
        return next(self.folder.glob("tidepool-test-*/cluster"))

    def requests(self, *names):
        """By method and outcome. Only the first node of each zone serves metrics."""
        self.token = self.token or tidepool("token", "monitor", "stress", "--cluster", self.cluster()).stdout.strip()
        counts = collections.Counter()
        for name in names:
            address = re.search(r"--address=([^\0]+)", Path(f"/proc/{self.nodes()[name]}/cmdline").read_text())[1]
            for metric, count in scrape(address, self.token, self.cluster().with_suffix(".crt")).items():
                if metric.startswith(("requests_total", "lean_")):
                    counts[" ".join(metric.split('"')[1::2]) or metric] += count
        return counts

    def note(self, start):
        return next((line for line in self.notes if line.startswith(start)), "")

    def finish(self):
        self.written.wait()
        if not self.history.exists():
            sys.exit("the replay broke down: " + " | ".join(self.notes[-6:]))
        judge = subprocess.Popen(
            [TIDEPOOL, "verify", self.folder, self.history],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env={**os.environ, "TIDEPOOL_JAVA_OPTS": "-Xmx8g" if CORES <= 8 else "-Xmx24g"},
        )
        self.rows = read_history(self.history)
        said = judge.communicate()[0]
        (self.folder / "verify.txt").write_text(said)
        self.verdict = said.strip().splitlines()[-1]
        if self.process.wait():
            self.verdict += "; TROUBLE: " + " | ".join(n for n in self.notes if "EXITED" in n or "NEVER" in n)[:300]
        return self

    def between(self, start, end, *ops):
        return [row for row in self.rows if start <= row.due < end and (not ops or row.op in ops)]

    def usage(self, start, end):
        """Seconds of CPU of all nodes, the busiest node and the callers, and datagrams."""
        a = max((s for s in self.samples if s.at <= start), default=self.samples[0])
        b = min((s for s in self.samples if s.at >= end), default=self.samples[-1])
        each = [used - a.nodes.get(node, 0) for node, used in b.nodes.items()]
        return Usage(
            max(0.001, (b.at - a.at) / 1000),
            sum(each),
            max(each),
            b.callers - a.callers,
            b.sent - a.sent,
            b.dropped - a.dropped,
            b.stolen - a.stolen,
        )

    def health(self):
        with open(self.folder / "run.health.csv") as file:
            return [
                {name: int(value) if value.lstrip("-").isdigit() else value for name, value in row.items()}
                for row in csv.DictReader(file)
            ]


class Usage(collections.namedtuple("Usage", "seconds nodes busiest callers sent dropped stolen")):
    def __str__(self):
        return (
            f"cores: nodes {self.nodes / self.seconds:.1f} (busiest {self.busiest / self.seconds:.2f}), callers "
            f"{self.callers / self.seconds:.1f}; datagrams {self.sent}, dropped {self.dropped}"
        )


def read_history(path):
    rows = []
    csv.field_size_limit(1 << 20)
    with open(path, newline="") as file:
        lines = csv.reader(file)
        at = {name: index for index, name in enumerate(next(lines))}
        columns = [
            at[name] for name in "op volume server key due_us start_us end_us outcome attempts redirects hints".split()
        ]
        for line in lines:
            op, volume, server, key, due, start, end, outcome, tries, redirects, hints = (line[c] for c in columns)
            due, end = int(due) / 1000, int(end) / 1000
            rows.append(
                Row(
                    op,
                    volume,
                    server,
                    key,
                    due,
                    int(start) / 1000,
                    end,
                    outcome,
                    end - due if outcome in ("ok", "refused") else math.inf,
                    int(tries),
                    int(redirects),
                    int(hints),
                )
            )
    return rows


def percentile(values, percent):
    values = sorted(values)
    return values[min(len(values) - 1, int(len(values) * percent / 100))] if values else math.nan


def unanswered(rows):
    return sum(row.wait == math.inf for row in rows)


def waits(rows):
    """Count, then median/p99/longest in ms. An unanswered call waits for ever."""
    each = sorted(row.wait for row in rows)
    late, lost = sum(wait > 1000 for wait in each), unanswered(rows)
    return (
        f"{len(rows)} at {percentile(each, 50):.0f}/{percentile(each, 99):.0f}/{percentile(each, 100):.0f} ms"
        + (f", {late} over 1 s" if late else "")
        + (f", {lost} unanswered" if lost else "")
    )


def tries(rows):
    return sum(row.tries for row in rows) / max(1, len(rows))


def slow_syncs(folder, micros):
    """The environment in which every fsync and fdatasync takes this much longer."""
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", folder / "slow.so", HERE / "slow.c", "-ldl"], check=True)
    set_sync(folder, micros)
    return {"LD_PRELOAD": str(folder / "slow.so"), "SYNC_FILE": str(folder / "sync-us")}


def set_sync(folder, micros):
    with open(os.open(folder / "sync-us", os.O_CREAT | os.O_WRONLY), "wb") as file:
        file.write(micros.to_bytes(4, sys.byteorder))


def conclude(runs, figure):
    """Prints the verdicts and then the figure. Exits with 1 if an answer was wrong."""
    for run in runs:
        print(run.verdict)
    print(figure, flush=True)
    sys.exit(0 if all(run.verdict.startswith("PASS") and "TROUBLE" not in run.verdict for run in runs) else 1)


class Cluster:
    """A cluster made by `tidepool up`, with the plan's volumes. It is erased at the end."""

    def __init__(self, plan, folder, *options, env=None):
        self.folder, self.file = folder, folder / "cluster"
        atexit.register(self.down)
        up = self.tidepool(
            "up",
            "--json",
            "--topology",
            folder / "nodes.csv",
            "--servers",
            folder / "servers.csv",
            "--data",
            folder / "nodes",
            *options,
            env=env,
        )
        self.api = dict(zip((node[0] for node in plan.nodes), json.loads(up.stdout).get("api") or []))
        self.token = None

    def tidepool(self, *args, **options):
        return tidepool(*args, "--cluster", self.file, **options)

    def down(self):
        if self.file.exists():
            self.tidepool("down", "--erase", "--data", self.folder / "nodes", check=False)

    def pids(self):
        return {path.parent.name.split(".")[0]: int(path.read_text()) for path in self.folder.glob("nodes/*/pid")}

    def cpu(self, prefix=""):
        """Seconds that each node has spent in the threads whose names begin so."""
        used = collections.Counter()
        for name, pid in self.pids().items():
            for thread in Path(f"/proc/{pid}/task").iterdir():
                try:
                    if (thread / "comm").read_text().startswith(prefix):
                        used[name] += int((thread / "schedstat").read_text().split()[0]) / 1e9
                except OSError:
                    pass
        return used

    def metrics(self, node):
        self.token = self.token or self.tidepool("token", "monitor", "stress").stdout.strip()
        return scrape(self.api[node], self.token, self.folder / "cluster.crt")


def scrape(address, token, authority):
    tls = ssl.create_default_context(cafile=authority)
    request = urllib.request.Request(f"https://{address}/metrics", headers={"Authorization": "Bearer " + token})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    lines = opener.open(request, timeout=10).read().decode().splitlines()
    return collections.Counter(
        {
            line.rsplit(" ", 1)[0].removeprefix("tidepool_"): float(line.rsplit(" ", 1)[1])
            for line in lines
            if line.startswith("tidepool_")
        }
    )


def java(source, *args):
    """The command that runs a Java file beside this one, with the product's jar."""
    tidepool("--version")
    build = max(Path(".tidepool/builds").glob("*/tidepool.jar"), key=lambda jar: jar.stat().st_mtime).resolve()
    return [
        "java",
        "-Xmx3g",
        "-XX:+UseParallelGC",
        f"-Djffi.boot.library.path={build.parent}/jni",
        "-cp",
        build,
        HERE / source,
        *map(str, args),
    ]


def pin(pid, cores):
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            os.sched_setaffinity(int(thread.name), cores)
        except OSError:
            pass


def profile(pid, seconds, folder):
    """Records a process with Java's flight recorder."""
    file = folder / f"{pid}-{time.monotonic():.0f}.jfr"
    subprocess.run(["jcmd", str(pid), "JFR.start", "settings=profile", "name=p"], capture_output=True)
    time.sleep(seconds)
    subprocess.run(["jcmd", str(pid), "JFR.stop", "name=p", f"filename={file}"], capture_output=True)
    return file


def hottest(file, top=8):
    """The product's classes that are on the most stacks of a recording, without those that are on nearly all."""
    text = subprocess.run(
        ["jfr", "print", "--events", "jdk.ExecutionSample", "--stack-depth", "64", file], capture_output=True, text=True
    ).stdout
    stacks = [
        set(re.findall(r"dev\.tidepool\.(?:[a-z]+\.)+([A-Z]\w+)", stack))
        for stack in text.split("jdk.ExecutionSample")[1:]
    ]
    counts = collections.Counter(name for stack in stacks for name in stack)
    return (
        f"{len(stacks)} samples: "
        + ", ".join(
            f"{name} {100 * n // len(stacks)}%" for name, n in counts.most_common(top + 20) if n < 0.9 * len(stacks)
        )[: 60 * top]
    )
