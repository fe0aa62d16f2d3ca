"""Prints the median and the worst time of the newer calls through each interface, in ms. See journal/fleet-feed.md.

Usage: times.py LAUNCHER NODE AGENT_SOCKET TAG, with TIDEPOOL_CLUSTER set, for the agent of east. It creates 100 volumes.
"""

import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "clients/python"))
from tidepool import Client  # noqa: E402

launcher, address, socket, tag = sys.argv[1:]
GRPC = """const grpc = require("@grpc/grpc-js"), [, proto, address, token, tag] = process.argv, headers = new grpc.Metadata();
const { Tidepool } = grpc.loadPackageDefinition(require("@grpc/proto-loader").loadSync(proto, { longs: Number })).tidepool.v1;
headers.set("authorization", "Bearer " + token);
const node = new Tidepool(address, grpc.credentials.createSsl(require("fs").readFileSync(process.env.TIDEPOOL_CLUSTER + ".crt")));
const call = (method, body) => new Promise((ok, fail) => node[method](body, headers, (e, r) => (e ? fail(e) : ok(r))));
const reads = Array.from({ length: 100 }, (_, i) => ({ volume: tag + i }));
const steps = {
  "create with keys": (i) => call("create", { volume: tag + "g" + i, primary: "east", keys: [{ key: Buffer.from("k"), value: Buffer.from("v") }] }),
  "list keys": () => call("listKeys", reads[0]),
  "100 reads": () => new Promise((ok) => node.readAll({ reads }, headers).on("data", () => {}).on("end", ok)),
  "first page of the feed": () => call("changes", {}),
};
(async () => { const all = {};
  for (const [name, step] of Object.entries(steps)) for (let i = 0; i < 12; i++) {
    const began = performance.now(); await step(i); (all[name] ??= []).push(performance.now() - began); }
  console.log(JSON.stringify(all)); node.close(); })();"""


def tidepool(arguments: str) -> str:
    done = subprocess.run([launcher, *arguments.split()], text=True, capture_output=True, check=False)
    assert done.returncode in (0, 5), done.stderr
    return done.stdout.strip()


def report(name: str, ms: list[float]) -> None:
    print(f"{name}: {statistics.median(ms):.1f}; {max(ms):.1f}")


def timed(name: str, step: Callable[[int], object], turns: int = 12, dropped: int = 2) -> None:
    ms = []
    for turn in range(turns):
        began = time.perf_counter()
        assert step(turn), name
        ms.append(1000 * (time.perf_counter() - began))
    report(name, ms[dropped:])


token = tidepool("token operator ops")
node = Client.of_nodes([address], token, os.environ["TIDEPOOL_CLUSTER"] + ".crt", 60)
names = [f"{tag}{i}" for i in range(100)]
timed("HTTP, create with keys", lambda i: node.create(names[i], "east", "west", {b"size": b"64M"}), 100)
for way, client in ("HTTP", node), ("agent", Client.of_agent(socket, 60)):
    epochs = {name: reply.record.epoch for name, reply in client.read_all(names)}
    timed(f"{way}, list keys", lambda i: client.list_keys(names[i]).keys)
    timed(f"{way}, 100 reads", lambda i: all(reply for _, reply in client.read_all(names)))
    timed(f"{way}, 100 checks", lambda i: all(reply for _, reply in client.check_all("east", epochs)))
    attaches = [{name: (epoch + i, "west") for name, epoch in epochs.items()} for i in range(12)]
    timed(f"{way}, 100 attaches", lambda i: all(reply for _, reply in client.attach_all("east", attaches[i])))
timed("HTTP, first page of the feed", lambda i: next(node.changes()).gap)
pages = node.changes(tag)
next(page for page in pages if page.current)
epoch = node.read(names[0]).record.epoch
timed(
    "HTTP, a promote and its page",
    lambda i: node.promote(names[0], "east", epoch + i) and next(page for page in pages if page.changes),
)

proto = str(ROOT / "server/src/main/protobuf/tidepool.proto")
command = ["node", "--no-deprecation", "-e", GRPC, proto, address, token, tag]
for name, ms in json.loads(subprocess.check_output(command, cwd=ROOT / "testing/interop")).items():
    report("gRPC, " + name, ms[2:])

timed("command, create with keys", lambda i: tidepool(f"create {tag}c{i} east west --key size=64M"), 3, 0)
timed("command, list keys", lambda i: tidepool(f"list-keys {names[i]}"), 3, 0)
timed("command, history of the failovers", lambda i: tidepool("history --since 10m --failovers"), 3, 0)
timed("command, history under a prefix", lambda i: tidepool(f"history --since 10m --prefix {tag}"), 3, 0)
