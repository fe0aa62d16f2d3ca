#!/usr/bin/env bash
# The key is rotated by the runbook, and the agent adopts its new credential. Before `keys retire`, one node is started
# with a cluster file from before the rotation. That is noticed, and put right.
# Right: the agent goes on with the credential that is in its file, and `keys retire` succeeds.
# CONTROL=1 restarts the node with the current file. Needs curl.
. "$(dirname "$0")/../lib.sh"
need() { "$@" >"$W/out" 2>&1 || {
  echo "set-up failed: $*: $(<"$W/out")"
  exit 2
}; }
ask() { curl -s -m 5 --unix-socket "$W/agent/agent.sock" 'http://agent/v1/read?volume=v1' | grep -q '"ok"'; }
await() {
  local end=$((SECONDS + 40))
  until "$@"; do
    ((SECONDS < end)) || {
      echo "set-up failed: $*"
      exit 2
    }
    sleep 0.3
  done
}
fleet 7
for n in $nodes; do start $n; done
found 1
await t status >/dev/null
need t credential issue server s1 --days 90 --out "$W"
./tidepool agent --server s1 --cluster "$W/s1.credential" --data "$W/agent" --no-rehearsal >"$W/agent.log" 2>&1 &
pid[agent]=$!
await ask
cp -p "$W/cluster" "$W/stale"
need t keys add
need t keys activate --wait 30
need t credential issue server s1 --days 90 --out "$W"
await grep -q 'under key 2' "$W/agent.log"
[[ ! ${CONTROL:-} ]] || cp -p "$W/cluster" "$W/stale"
stop n7
start n7 --cluster "$W/stale"
for i in $(seq 50); do
  ask
  sleep 0.3
done
stop n7
start n7
sleep 5
(while :; do
  ask
  sleep 0.5
done) &
pid[asking]=$!
t keys retire --quiet 10 --wait 30
code=$?
grep -o 'Now using.*key [0-9]*' "$W/agent.log"
echo "its file has $(grep ^key= "$W/s1.credential"); retire exits with $code"
((code == 0))
