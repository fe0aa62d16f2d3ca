#!/usr/bin/env bash
# Seven nodes. An operator's large transaction gets only n1's vote. s2's agent, which has a credential, asks to be
# promoted, and its leader may hear of that vote. n1 then dies. The agent reaches all six other members, with no loss.
# Its server asks again every 3 s. Right: the promote is granted within a few round trips. Bug: never, while it keeps asking.
# CONTROL=1 lets n1 die before the promote instead. Needs nft, curl and python3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"

fleet 7
for n in $nodes; do start $n; done
found 1
whole 60 || {
  echo "set-up failed"
  exit 2
}
t credential issue server s2 --days 5 --out "$W" >/dev/null 2>&1
slow_path 7
agent s2 127.0.2.1 --cluster "$W/s2.credential"

# For a moment n1's large datagrams are lost, so its prepare gets through and its accept does not.
nft "add table ip big; add chain ip big in { type filter hook input priority 0; }
  add rule ip big in ip saddr $n1 ip daddr $others udp length > 1000 drop"
sever $client $others # so that n1 leads
t put v1 k "$(printf 'x%.0s' {1..2000})" --server s1 --epoch 1 --timeout 8 2>&1 | tee "$W/cas"
grep -q unknown "$W/cas" || {
  echo "set-up failed"
  exit 2
}
voters=$(cd "$W" && grep -rlE 'x{1000}' n? | cut -d/ -f1 | sort -u | xargs)
[[ $voters == n1 ]] || {
  echo "set-up failed: the voters were: $voters"
  exit 2
}
nft delete table ip big

echo 400 >"$W/delay"
sever 127.0.3.1 127.0.1.5-127.0.1.7
sleep 0.3 # so that n1 is among the first four to answer
[[ ${CONTROL:-} != 1 ]] || crash n1
/usr/bin/python3 - <<'P' &
import os, sys, threading, time
from agents import Agent
folder, start, granted = os.environ["W"] + "/s2", time.time(), threading.Event()
def ask():
    answer = Agent(folder).call("promote", volume="v1", server="s2", epoch=1)
    print(f"{time.time() - start:.1f} s: {answer}", flush=True)
    if answer["outcome"] == "ok": granted.set()
asks = []
open(os.environ["W"] + "/asking", "w")
while not granted.is_set() and time.time() - start < 25:
    asks.append(threading.Thread(target=ask)); asks[-1].start(); granted.wait(3)
[each.join() for each in asks]
if granted.is_set(): sys.exit(0)
print("after a pause in the asking:"); ask()
sys.exit(1)
P
asking=$!
until [[ -e $W/asking ]]; do sleep 0.01; done
sleep 0.7
[[ ${CONTROL:-} == 1 ]] || crash n1
sever
sleep 1
echo 0 >"$W/delay"
wait $asking
