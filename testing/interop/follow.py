"""Times `follow` through each interface on real nodes, and holds the streams against the answered records after faults.

Usage, after `npm ci` in this folder: python3 testing/interop/follow.py VOLUMES [--faults | --promotes]. Needs unshare, ip and nft.
"""
import http.client
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
LAUNCHER = str(ROOT / "tidepool")
NODES = range(1, 13)
JAVA = """class Follow { public static void main(String[] none) throws Exception {
    dev.tidepool.client.TidepoolClient.builder().rehearse(false).open(java.nio.file.Path.of("west.credential"))
        .follow("west", news -> System.out.printf("{\\"kind\\":\\"%s\\",\\"volume\\":\\"%s\\",\\"record\\":{\\"epoch\\":%d}}%n",
            news.kind(), news.volume(), news.record() == null ? 0 : news.record().epoch()));
    Thread.sleep(Long.MAX_VALUE); } }"""
GRPC = """const grpc = require("@grpc/grpc-js"), [, proto, token] = process.argv, headers = new grpc.Metadata();
const { Tidepool } = grpc.loadPackageDefinition(require("@grpc/proto-loader").loadSync(proto, { longs: Number, enums: String })).tidepool.v1;
headers.set("authorization", token);
new Tidepool("127.0.0.1:7402", grpc.credentials.createSsl(require("fs").readFileSync("cluster.crt")))
  .follow({ server: "west" }, headers).on("data", (news) => console.log(JSON.stringify(news)));"""


class Stream:
    def __init__(self, name: str, *command: str) -> None:
        self.name, self.current, self.lapses, self.wrong = name, False, 0, False
        self.held: dict[str, int] = {}
        self.heard_at: dict[str, float] = {}
        began = time.monotonic()
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE)
        threading.Thread(target=self.listen, daemon=True).start()
        wait_until(lambda: self.current)
        print(f"{name}: {len(self.held)} volumes and current, {time.monotonic() - began:.2f} s after its program began")

    def listen(self) -> None:
        for news in map(json.loads, self.process.stdout or ()):
            kind, volume = news["kind"].lower(), news.get("volume")
            self.heard_at[volume] = time.monotonic()
            if kind == "held":
                self.wrong |= news["record"]["epoch"] <= self.held.get(volume, 0)
                self.held[volume] = news["record"]["epoch"]
            elif kind in ("left", "deleted"):
                self.wrong |= self.held.pop(volume, None) is None
            else:
                self.lapses += self.current and kind == "behind"
                self.current = kind == "current"


def wait_until(condition: Callable[[], bool]) -> float:
    began = time.monotonic()
    while not condition():
        assert time.monotonic() - began < 90, "waited in vain"
        time.sleep(0.01)
    return time.monotonic() - began


def tidepool(arguments: str) -> str:
    return subprocess.run([LAUNCHER, *arguments.split()], check=True, text=True, stdout=subprocess.PIPE).stdout.strip()


def spawn(name: str, arguments: str) -> subprocess.Popen[bytes]:
    with open(f"{name}.log", "a") as log:
        return subprocess.Popen([LAUNCHER, *arguments.split()], stdout=log, stderr=log)


def start_node(n: int) -> subprocess.Popen[bytes]:
    api = {1: "--api-security PROXIED", 2: "", 3: "--api-security PROXIED"}.get(n, "--no-api")
    return spawn(f"n{n}", f"node --topology nodes.csv --name n{n} --data n{n} --no-rehearsal {api}")


def call(operation: str, volume: str, **fields: object) -> None:
    headers = {"Authorization": TOKEN, "Content-Type": "application/json"}
    GATEWAY.request("POST", f"/v1/{operation}", json.dumps({"volume": volume, **fields}), headers)
    answer = json.load(GATEWAY.getresponse())
    assert answer["outcome"] == "ok", answer
    TRUTH[volume] = answer["record"]["epoch"]
    if "west" not in answer["record"].values():
        del TRUTH[volume]


def time_changes(streams: list[Stream], prefix: str, count: int) -> None:
    delays: dict[tuple[str, str], list[float]] = {}
    for volume in (f"{prefix}{i}" for i in range(count)):
        steps: list[tuple[str, int | None, dict[str, object]]] = [
            ("create", 1, {"primary": "east", "secondary": "west"}),
            ("promote", None, {"server": "east", "epoch": 1}),
            ("attach", 3, {"server": "east", "epoch": 2, "secondary": "west"}),
        ]
        for operation, epoch, fields in steps:
            call(operation, volume=volume, **fields)
            answered = time.monotonic()
            wait_until(lambda: all(each.held.get(volume) == epoch for each in streams))
            for each in streams:
                delays.setdefault((each.name, operation), []).append(1000 * (each.heard_at[volume] - answered))
    for each in streams:
        own = {operation: ms for (name, operation), ms in delays.items() if name == each.name}
        print(
            f"  {each.name}, median and most:",
            *(f"{op} {statistics.median(ms):.0f}, {max(ms):.0f} ms;" for op, ms in own.items()),
        )


def compare(streams: list[Stream], what: str) -> None:
    began = time.monotonic()
    wait_until(lambda: all(each.current and each.held == TRUTH for each in streams))
    assert not any(each.wrong for each in streams)
    print(
        f"{what}: all agree with {len(TRUTH)} answered records within {time.monotonic() - began:.1f} s; times behind:",
        *(each.lapses for each in streams),
    )


def time_promotes(volumes: int, label: str) -> None:
    """Waves of up to 100 of the followed server's own promotes, through its agent."""
    seconds = []
    for _ in range(30):
        wave = [f"v{i}" for i in random.sample(range(volumes), min(100, volumes))]
        body = json.dumps(
            {"promotes": [{"volume": name, "server": "west", "epoch": EPOCHS[name] + 1} for name in wave]}
        )
        EPOCHS.update(wave)
        *answers, took = subprocess.check_output(
            [*AGENT, "http://agent/v1/promote-all", "--json", body, "-w", "%{time_total}"], text=True
        ).splitlines()
        assert [json.loads(each)["outcome"] for each in answers] == ["ok"] * len(wave)
        seconds.append(float(took))
        time.sleep(0.1)
    print(
        f"a wave of promotes, {label}: median {1000 * statistics.median(seconds):.1f} ms, most {1000 * max(seconds):.1f} ms"
    )


def suffer(streams: list[Stream], nodes: dict[int, subprocess.Popen[bytes]]) -> None:
    for n in (5, 8):
        nodes[n].kill()
    time_changes(streams, "killed", 5)
    compare(streams, "two nodes killed")
    for n in (5, 8):
        nodes[n] = start_node(n)
    rule = "udp sport 7401-7412 udp dport != 7401-7412 drop"
    subprocess.run(
        ["nft", f"table ip cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}"], check=True
    )
    time_changes(streams[:2], "cut", 5)
    call("promote", volume="new0", server="east", epoch=3)
    time.sleep(30)
    subprocess.run(["nft", "flush ruleset"], check=True)
    GATEWAY.close()
    compare(streams, "clients deaf for 30 s")
    print(tidepool("drain n5 n6 n9"))
    for n in (5, 6, 9):
        nodes[n].kill()
    GATEWAY.close()
    for i in range(1, 20):
        call("promote", volume=f"new{i}", server="west", epoch=3)
    time_changes(streams, "moved", 5)
    compare(streams, "cells moved off three nodes")


def main(volumes: int) -> None:
    global TOKEN
    subprocess.run("ip link set lo up && mount -t tmpfs tmpfs /dev/shm", shell=True, check=True)
    os.environ |= {
        "TIDEPOOL_CLUSTER": str(Path("cluster").absolute()),
        "NODE_PATH": str(HERE / "node_modules"),
        "no_proxy": "*",
    }
    rows = "".join(f"n{n},z,r{n % 4},m{n},127.0.0.1:{7400 + n}\n" for n in NODES)
    Path("nodes.csv").write_text("node,zone,rack,machine,address\n" + rows)
    Path("servers.csv").write_text("server,zone,rack\neast,z,r0\nwest,z,r1\n")
    Path("volumes.csv").write_text("volume,primary,secondary\n" + "".join(f"v{i},east,west\n" for i in range(volumes)))
    Path("Follow.java").write_text(JAVA)
    jar = str(ROOT / "cli/target/tidepool.jar")
    subprocess.run(["javac", "-proc:none", "-cp", jar, "Follow.java"], check=True)
    tidepool("init nodes.csv --max-volumes 100000 --no-wait")
    nodes = {n: start_node(n) for n in NODES}
    tidepool("init nodes.csv --servers servers.csv --timeout 120")
    tidepool("create --csv volumes.csv")
    tidepool("credential issue server west --days 1")
    TOKEN = "Bearer " + tidepool("token operator ops")
    own = "Bearer " + tidepool("token server west --days 1")
    spawn("agent", "agent --server west --data agent --cluster west.credential")
    wait_until(
        lambda: Path("agent/listed").exists()
        and all("Serving HTTP" in Path(f"n{n}.log").read_text() for n in (1, 2, 3))
    )
    by_agent = [*AGENT, "http://agent/v1/follow?server=west"]
    if "--promotes" in sys.argv:
        for _ in range(3):
            time_promotes(volumes, "warming up")
        for pause in (0, LEASES_END_S, LEASES_END_S):
            time.sleep(pause)
            time_promotes(volumes, "not followed")
            stream = Stream("HTTP, agent", *by_agent)
            time_promotes(volumes, "followed")
            stream.process.kill()
        return
    streams = [
        Stream(
            "HTTP, node", "curl", "-sN", "-H", f"Authorization: {own}", "http://127.0.0.1:7401/v1/follow?server=west"
        ),
        Stream(
            "gRPC, node",
            "node",
            "--no-deprecation",
            "-e",
            GRPC,
            str(ROOT / "server/src/main/protobuf/tidepool.proto"),
            own,
        ),
        Stream("HTTP, agent", *by_agent),
        Stream("Java", "java", "-XX:+UseSerialGC", "-cp", f"{jar}:.", "Follow"),
        Stream("command", LAUNCHER, *"follow west --json --cluster west.credential".split()),
    ]
    time_changes(streams, "new", 20)
    compare(streams, "no fault")
    if "--faults" in sys.argv:
        suffer(streams, nodes)


TOKEN = ""
LEASES_END_S = 120
TRUTH = {f"v{i}": 1 for i in range(int(sys.argv[1]))}
EPOCHS: Counter[str] = Counter()
AGENT = "curl -sN --unix-socket agent/agent.sock".split()
GATEWAY = http.client.HTTPConnection("127.0.0.1", 7403)
if os.getpid() == 1:
    main(int(sys.argv[1]))
else:
    os.environ["PATH"] += ":/usr/sbin"
    tidepool("archive-classes")
    with tempfile.TemporaryDirectory() as scratch:
        private = "unshare --map-root-user --net --pid --mount-proc --kill-child".split()
        sys.exit(subprocess.call([*private, sys.executable, "-u", str(HERE / "follow.py"), *sys.argv[1:]], cwd=scratch))
