#!/usr/bin/env bash
# K4. Seven nodes run under `up`. n1 to n4 and s2's agent go down. The nodes are removed as lost, and v1 to v20 are recovered
# with s1 as their only copy. Later the agent starts again, and s2, the dropped copy, keeps asking to be promoted from
# epoch 1, through the agent and over HTTP at n1 to n4. There is never a cut. Then, by MODE:
#   down            all nodes are stopped with `down` before the agent starts, and a bare `up` follows
#   bare            a bare `up`, while the other seven run
#   first (default) as `down`, but machines m1 to m4 get their `up` before the others
# Right: s2 is never granted anything.
# CONTROL=1: the last `up` names only the machines that are left.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=400
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
up="up ${UP:---no-rehearsal} --replicas 2000" MODE=${MODE:-first}
row() { echo "n$1,z,r$(($1 % 3)),m$1,127.0.1.$1:7400"; }
{
  echo node,zone,rack,machine,address
  for i in {1..7}; do row $i; done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,z,r0 s2,z,r1 s3,z,r2 >"$W/servers.csv"
SHOW=1 must $up --topology "$W/nodes.csv" --servers "$W/servers.csv" --max-volumes 2000
found 20
tokens s2
must credential issue server s2 --days 9 --out "$W"
TIDEPOOL_CLUSTER=$W/s2.credential start_agent s2
for v in {1..20}; do curl -s --unix-socket "$W/agent/agent.sock" "http://agent/v1/read?volume=v$v" >/dev/null; done
whole 40 || fail whole
sleep 5
stop agent
must down --node n1,n2,n3,n4
for i in {8..11}; do row $i; done >>"$W/nodes.csv"
SHOW=1 must $up --topology "$W/nodes.csv" --machine m8,m9,m10,m11
again 60 remove --lost --accept-loss n1 n2 n3 n4
again 30 seeds
again 90 recover catalog --accept-loss
again 90 recover volumes --trust-records
must read v1
[[ $MODE == bare ]] || must down
./tidepool agent --cluster "$W/s2.credential" --server s2 --data "$W/agent" --no-rehearsal >"$W/agent.log" 2>&1 &
pid[agent]=$!
sleep 4
python3 - <<'PY' &
from api import *
import threading, collections
s2, granted, seen = token("s2"), [], collections.Counter()
def ask(v):
    way = "agent" if v <= 12 else "http"
    while not os.path.exists(W + "/enough"):
        via = (W + "/agent/agent.sock", None) if way == "agent" else (node(1 + v % 4), s2)
        got = call(*via, "promote", dict(volume="v%d" % v, server="s2", epoch=1), ms=400 + 100 * v)
        seen[way, got[0]] += 1
        if got[0] == 200: granted.append((way, "v%d" % v, got[1])); return
        time.sleep(0.1)
ts = [threading.Thread(target=ask, args=(v,)) for v in range(1, 21)]
for each in ts: each.start()
for each in ts: each.join()
print("s2's answers:", dict(seen)); print("granted to s2: %d of 20" % len(granted), granted[:1])
open(W + "/granted", "w").write(granted[0][1] if granted else "v1")
sys.exit(1 if granted else 0)
PY
asker=$!
if [[ $CONTROL ]]; then
  SHOW=1 say $up --machine m5,m6,m7,m8,m9,m10,m11
elif [[ $MODE == first ]]; then
  SHOW=1 say $up --machine m1,m2,m3,m4
  sleep 3
  SHOW=1 say $up --machine m5,m6,m7,m8,m9,m10,m11
else SHOW=1 say $up; fi
sleep 10
touch "$W/enough"
wait $asker
verdict=$?
say read "$(<"$W/granted")"
exit $verdict
