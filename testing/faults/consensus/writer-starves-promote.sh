#!/usr/bin/env bash
# Seven healthy nodes. One caller writes a key of a volume through a node, one write at a time with a pause of GAP ms
# (default 20) between them. The agents of s1 and s2 reach all seven members with no loss, but their round trip takes
# RTT ms (default 100). They ask for the primary's promote, an attach, and the secondary's promote with a request key.
# Right: all three are granted ("busy writers cannot starve it", docs/protocol.md). Bug: each runs out its 10 s.
# CONTROL=1 leaves out the writer. Needs nft, curl and python3.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"

fleet 7
for n in $nodes; do start $n; done
found 20
whole 60 || {
  echo "set-up failed"
  exit 2
}
slow_path 7
agent s1 127.0.2.1
agent s2 127.0.2.1
TOKEN=$(t token operator me 2>/dev/null) /usr/bin/python3 - <<'P'
import os, sys, threading, time
from agents import Agent, Node
W, control = os.environ["W"], os.environ.get("CONTROL") == "1"
rtt, gap = int(os.environ.get("RTT", 100)), int(os.environ.get("GAP", 20))
node = Node(1)
def write(v): return node.call("transact", True, volume=v, writes=[{"key": "k", "value": "x"}])["outcome"]
if [write("v20") for _ in range(1000)][-1] != "ok":  # warms the code up
    print("set-up failed"); sys.exit(2)
open(f"{W}/delay", "w").write(str(rtt / 2)); time.sleep(0.3)
starved = 0
for v, what, server, name, keyed, more in [
        ("v2", "the primary's promote", "s1", "promote", False, {}),
        ("v3", "an attach", "s1", "attach", True, {"secondary": "s3"}),
        ("v4", "the secondary's promote, with a key", "s2", "promote", True, {})]:
    agent, writes, stop = Agent(f"{W}/{server}"), [], threading.Event()
    if agent.call("read", volume=v)["outcome"] != "ok":
        print("set-up failed"); sys.exit(2)
    def keep_writing():
        while not control and not stop.wait(gap / 1000):
            writes.append(write(v))
    writer = threading.Thread(target=keep_writing); writer.start(); time.sleep(0.5); writes.clear()
    answer = agent.call(name, keyed, volume=v, server=server, epoch=1, **more)
    stop.set(); writer.join()
    print(f"{what}: {answer}; {writes.count('ok')} writes were granted meanwhile; now {node.call('read', volume=v)['record']}", flush=True)
    starved += answer["outcome"] != "ok"
sys.exit(1 if starved else 0)
P
