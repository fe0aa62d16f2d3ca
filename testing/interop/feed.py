"""Follows a rack's death through the feed on 16 real nodes, and holds the feed and `history` against the answers.

Usage: python3 testing/interop/feed.py VOLUMES FAILOVERS. It prints its timings, and fails only on a wrong or missing record.
"""

import json
import random
import ssl
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, chdir, suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "clients/python"))
from tidepool import Client, Record, Unanswered  # noqa: E402

NET = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}"
NODES = range(1, 17)
RACKS = 4
GATEWAYS = (1, 2, 3)
DEAD_RACK = [n for n in NODES if n % RACKS == 0]


def tidepool(arguments: str, allowed: tuple[int, ...] = (0,)) -> str:
    done = subprocess.run(command(arguments), text=True, stdout=subprocess.PIPE, check=False)
    assert done.returncode in allowed, (arguments, done.returncode, done.stdout[-500:])
    return done.stdout.strip()


def command(arguments: str) -> list[str]:
    return [str(ROOT / "tidepool"), *arguments.split(), "--cluster", "cluster"]


def wait_until(condition: Callable[[], bool]) -> float:
    began = time.monotonic()
    while not condition():
        assert time.monotonic() - began < 600, "waited in vain"
        time.sleep(0.01)
    return time.monotonic() - began


class Fleet:
    def __init__(self, stack: ExitStack) -> None:
        self.stack = stack
        self.marks = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        rows = "".join(f"n{n},z,r{n % RACKS},m{n},{NET}.{n}:7400\n" for n in NODES)
        Path("nodes.csv").write_text("node,zone,rack,machine,address\n" + rows)
        Path("servers.csv").write_text("server,zone,rack\n" + "".join(f"s{r},z,r{r}\n" for r in range(RACKS)))
        tidepool("init nodes.csv --max-volumes 2000000 --no-wait")
        self.nodes = {n: self.start(n) for n in NODES}
        tidepool("init nodes.csv --servers servers.csv --timeout 300")

    def start(self, n: int) -> "subprocess.Popen[bytes]":
        api = "" if n in GATEWAYS else "--no-api"
        return self.spawn(
            f"node --topology nodes.csv --name n{n} --data n{n} --marks {self.marks} --no-rehearsal {api}"
        )

    def spawn(self, arguments: str, piped: bool = False) -> "subprocess.Popen[bytes]":
        with open("log", "a") as log:
            process = subprocess.Popen(command(arguments), stdout=subprocess.PIPE if piped else log, stderr=log)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process


class Reader:
    """What one reader knows of the volumes that have changed since it began."""

    def __init__(self, name: str, client: Client, prefix: str = "") -> None:
        self.client, self.prefix = client, prefix
        self.name, self.current, self.items, self.gaps = name, False, 0, 0
        self.known: dict[str, Record | None] = {}
        self.heard_at: dict[str, float] = {}
        self.went_back: list[str] = []

    def take(self, changes: dict[str, Record | None], current: bool, gap: bool) -> None:
        for volume, record in changes.items():
            old = self.known.get(volume)
            if old and record and record.epoch < old.epoch:
                self.went_back.append(volume)
            self.heard_at[volume] = time.monotonic()
        self.known.update(changes)
        self.items += len(changes)
        if gap and self.gaps:
            self.current = False
            wait_until(self.list_again)
        self.gaps += gap
        self.current = current

    def list_again(self) -> bool:
        with suppress(Unanswered):
            listed = dict(self.client.list_volumes(self.prefix))
            if None not in listed.values():
                self.take(dict.fromkeys(self.known) | listed, current=False, gap=False)
                return True
        return False

    def follow(self) -> None:
        for page in self.client.changes(self.prefix):
            self.take(page.changes, page.current, page.gap)

    def listen(self, process: "subprocess.Popen[bytes]") -> None:
        for line in process.stdout or ():
            if line.endswith(b"\n"):
                page = json.loads(line)
                changes = {it["volume"]: it["record"] and Record(**it["record"]) for it in page["changes"]}
                self.take(changes, page["current"], page["gap"])

    def has(self, truth: dict[str, Record | None]) -> bool:
        return self.current and all(self.known.get(volume, False) == record for volume, record in truth.items())


def in_background(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def run(stack: ExitStack, volumes: int, failovers: int) -> None:
    fleet = Fleet(stack)
    names = [f"{'acme' if i % 2 else 'zeta'}/v{i}" for i in range(volumes)]
    rows = "".join(f"{name},{'s0,s1' if i < failovers else 's2,s3'}\n" for i, name in enumerate(names))
    Path("volumes.csv").write_text("volume,primary,secondary\n" + rows)
    tidepool("create --csv volumes.csv")
    created_at = time.monotonic()

    def client(token: str) -> Client:
        return Client.of_nodes([f"{NET}.{n}:7400" for n in GATEWAYS], tidepool("token " + token), "cluster.crt", 300)

    operator, tenant = client("operator ops"), client("provisioner control --prefix acme/")
    try:
        next(page for page in tenant.changes("zeta/") if page.gap)
    except Unanswered as refusal:
        assert refusal.reply.reason == "forbidden"
    else:
        raise AssertionError("a tenant has read the feed of another")

    time.sleep(max(0, created_at + 5 - time.monotonic()))  # A feed begins with the last 5 s.
    http, own = Reader("HTTP", client("operator feed")), Reader("a tenant", tenant, "acme/")
    cli = Reader("the command", operator)
    in_background(http.follow)
    in_background(own.follow)
    process = fleet.spawn("changes --json --bookmark place", piped=True)
    in_background(cli.listen, process)
    wait_until(lambda: http.current and own.current and cli.current)

    truth: dict[str, Record | None] = {}
    delays: dict[str, list[float]] = {http.name: [], cli.name: []}
    for name in (f"acme/new{i}" for i in range(10)):
        for step in (lambda: operator.create(name, "s2", "s3"), lambda: operator.promote(name, "s3", 1)):  # noqa: B023
            truth[name] = step().record
            answered = time.monotonic()
            wait_until(lambda: http.has(truth) and cli.has(truth))
            for reader in (http, cli):
                delays[reader.name].append(1000 * (reader.heard_at[name] - answered))
    for name, ms in delays.items():
        print(f"one change shows in {name} after {statistics.median(ms):.0f} ms, and at most {max(ms):.0f}")
    assert operator.delete("acme/new0")
    truth["acme/new0"] = None

    since = time.strftime("%FT%TZ", time.gmtime())
    for n in DEAD_RACK:
        fleet.nodes[n].kill()
    began = time.monotonic()
    for name, reply in operator.promote_all("s1", dict.fromkeys(names[:failovers], 1)):
        assert reply, reply
        truth[name] = reply.record
    print(f"{failovers} promotes took {time.monotonic() - began:.1f} s")
    process.kill()
    process.wait()
    in_background(cli.listen, fleet.spawn("changes --json --bookmark place", piped=True))
    agree(truth, http, own, cli, "the last promote, with the command restarted")

    # On a busy machine a node may be too slow for these, and they then say so.
    wait_until(lambda: lists_failovers(since, names[:failovers], volumes + 9))
    wait_until(sums_up_the_new_volumes)
    wait_until(lambda: draws(failovers))

    for n in DEAD_RACK:
        fleet.nodes[n] = fleet.start(n)
    for name in names[: min(failovers, 50)]:
        truth[name] = operator.attach(name, "s1", 2, "s2").record
    fleet.nodes[GATEWAYS[0]].kill()
    agree(truth, http, own, cli, "the rack's return and a gateway's death")


def lists_failovers(since: str, names: list[str], fleet_volumes: int) -> bool:
    began = time.monotonic()
    output = tidepool(f"history --since {since} --rack r0 --failovers --json", (0, 5))
    *lines, last = map(json.loads, output.splitlines())
    summary = last["summary"]
    print(f"history took {time.monotonic() - began:.1f} s: {summary}")
    if not summary["complete"] or summary["fleet_volumes"] is None:
        return False
    assert sorted(line["volume"] for line in lines) == sorted(names)
    assert (summary["one_copy"], summary["fleet_volumes"]) == (len(names), fleet_volumes)
    return True


def sums_up_the_new_volumes() -> bool:
    summary = json.loads(tidepool("history --since 1h --prefix acme/new --summary --json", (0, 5)))["summary"]
    if len(summary["silent_nodes"]) > len(DEAD_RACK) or summary["unread_volumes"]:
        return False
    assert [summary[count] for count in ("changes", "volumes", "deleted", "one_copy")] == [21, 10, 1, 9], summary
    return True


def draws(failovers: int) -> bool:
    request = urllib.request.Request(f"https://{NET}.{GATEWAYS[1]}:7400/v1/storm")
    request.add_header("Authorization", "Bearer " + tidepool("token monitor page"))
    tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="cluster.crt"))
    began = time.monotonic()
    try:
        storm = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request))
    except OSError:
        return False
    drawn = sum(storm["failovers"]["counts"])
    print(f"the picture took {time.monotonic() - began:.1f} s: {drawn} failovers, from one in {storm['one_in']}")
    assert not storm["complete"] or 0.8 * failovers < drawn < 1.2 * failovers + 10
    return bool(storm["complete"])


def agree(truth: dict[str, Record | None], http: Reader, own: Reader, cli: Reader, event: str) -> None:
    began = time.monotonic()
    acme = {volume: record for volume, record in truth.items() if volume.startswith("acme/")}
    for reader, wanted in ((http, truth), (own, acme), (cli, truth)):
        wait_until(lambda: reader.has(wanted))  # noqa: B023
        late = max(reader.heard_at[volume] for volume in wanted) - began
        print(f"{reader.name} had all {late:.1f} s after {event}: {reader.items} items, {reader.gaps - 1} gaps")
        assert not reader.went_back
    assert all(volume.startswith("acme/") for volume in own.known)


if __name__ == "__main__":
    with ExitStack() as cleanup:
        cleanup.enter_context(chdir(cleanup.enter_context(tempfile.TemporaryDirectory())))
        run(cleanup, int(sys.argv[1]), int(sys.argv[2]))
