#!/usr/bin/env bash
# 60 volumes are deleted and created again under the same names and servers. The secondary reads each through its agent, as
# docs/agent.md says, so that "the agent then keeps its location on disk, so the failover needs no catalog". 5 s later the network
# splits, with 6 of 11 nodes on the server's side, and its agent is killed and restarted. (Repair is stopped, so that the cells stay where they are.)
# Right: every volume that the agent could read in that cut before the restart can be promoted after it.
# CONTROL=1: the volumes are not deleted and created again.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"

fleet 11
for n in $nodes; do start $n; done
found 60
t repair stop >/dev/null 2>&1 || exit 2
t token operator me >"$W/op" 2>/dev/null
t credential issue server s2 --days 9 --out "$W" >/dev/null 2>&1 || exit 2
agent() {
  ./tidepool agent --server s2 --cluster "$W/s2.credential" --data "$W/agent" --no-rehearsal >>"$W/agent.log" 2>&1 &
  pid[agent]=$!
  for i in $(seq 100); do
    curl -sf -o /dev/null --unix-socket "$W/agent/agent.sock" http://agent/healthz && break
    sleep 0.2
  done
}
agent
python3 - <<'PY' || exit 2
import json, os, subprocess, sys, time
from api import *
W = os.environ["W"]
op, A, volumes = open(W + "/op").read().strip(), W + "/agent/agent.sock", ["v%d" % i for i in range(1, 61)]
def must(at, token, *a, **k):
    for _ in range(40):
        got = call(at, token, *a, **k)
        if got[0] == 200: return got[1]
        time.sleep(0.5)
    print("set-up failed", a, got); sys.exit(2)
for v in volumes: must(A, None, "read", dict(volume=v))
time.sleep(3)
if os.environ.get("CONTROL") != "1":
    for v in volumes:
        must("127.0.1.3:7400", op, "delete", dict(volume=v), key=key())
        must("127.0.1.3:7400", op, "create", dict(volume=v, primary="s1", secondary="s2"), key=key())
for v in volumes: must(A, None, "read", dict(volume=v))
time.sleep(5)
far = "{ 127.0.1.1, 127.0.1.2, 127.0.1.3, 127.0.1.4, 127.0.1.5 }"
subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet t { chain c { type filter hook output priority 0; "
    "ip saddr != %s ip daddr %s drop; ip daddr != %s ip saddr %s drop; }; }" % ((far,) * 4))
reads = {v: call(A, None, "read", dict(volume=v), ms=300)[1] for v in volumes}
json.dump({v: a["record"]["epoch"] for v, a in reads.items() if "record" in a}, open(W + "/reached", "w"))
PY
kill -9 "${pid[agent]}"
wait "${pid[agent]}" 2>/dev/null
agent
python3 - <<'PY'
import json, os, sys
from concurrent.futures import ThreadPoolExecutor
from api import *
W = os.environ["W"]
reached = json.load(open(W + "/reached"))
if not 10 <= len(reached) < 60: print("set-up failed: the cut left", len(reached), "volumes in reach"); sys.exit(2)
answers = list(ThreadPoolExecutor(60).map(lambda v: call(W + "/agent/agent.sock", None, "promote", dict(volume=v, server="s2", epoch=reached[v])), reached))
failed = [a for a in answers if a[0] != 200]
print("%d volumes have a quorum within reach; after the restart %d of their promotes fail %s" % (len(reached), len(failed), failed[:1]))
sys.exit(1 if failed else 0)
PY
