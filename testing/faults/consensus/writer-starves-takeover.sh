#!/usr/bin/env bash
# Seven healthy nodes. The primary's Java client keeps 64 puts of one volume under way. The secondary's agent reaches all
# seven members with no loss, but its round trip takes RTT ms (default 100). It sends the plain promote, with no key and
# with the record known, and repeats it for 30 s whenever it gets no answer.
# Right: it is granted within a few seconds. CONTROL=1 leaves out the writer. Needs nft, curl and python3.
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
agent s2 127.0.2.1
program Busy "$TIDEPOOL_CLUSTER" v1 "$([[ ${CONTROL:-} == 1 ]] && echo 0 || echo 64)" false >"$W/busy" 2>&1 &
pid[busy]=$!
for _ in $(seq 60); do
  grep -q ready "$W/busy" && break
  sleep 0.5
done
grep -q ready "$W/busy" || {
  cat "$W/busy"
  echo "set-up failed"
  exit 2
}
echo $((${RTT:-100} / 2)) >"$W/delay"
sleep 0.3

/usr/bin/python3 - <<'P'
import collections, os, sys, time
from agents import Agent
agent, start, answers = Agent(os.environ["W"] + "/s2"), time.time(), collections.Counter()
while time.time() - start < 30 and not answers["ok"]:
    answer = agent.call("promote", volume="v1", server="s2", epoch=1)
    answers[f"{answer['outcome']} {answer.get('reason', '')}".strip()] += 1
took = time.time() - start
print(f"{took:.1f} s: {dict(+answers)}; now {agent.call('read', volume='v1').get('record')}")
sys.exit(0 if answers["ok"] and took < 10 else 1)
P
bad=$?
tail -1 "$W/busy"
exit $bad
