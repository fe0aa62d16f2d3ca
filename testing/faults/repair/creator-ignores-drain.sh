#!/usr/bin/env bash
# `create --csv` is under way, and is slow for a while (here it is paused). Meanwhile a rack is drained, and `drain` returns.
# The creator goes on and finishes. Then the drained nodes are stopped.
# Right: "once drain has returned, its nodes can be stopped and every volume is still found".
# CONTROL=1 starts the creator only after the drain.
LIMIT=${LIMIT:-500}
. "$(dirname "$0")/../lib.sh"

fleet 12
rack="n3 n6 n9 n12"
echo s4,z,r0 >>"$W/servers.csv"
for n in $nodes; do start $n --no-api; done
found 10
{
  echo volume,primary,secondary
  seq -f 'w%g,s1,s4' 4000
} >"$W/more.csv" # Both copies are in that rack.
create() {
  ./tidepool create --csv "$W/more.csv" >"$W/create" 2>&1 &
  creator=$!
}
seats() { t status | awk '/^n(3|6|9|12) / { sum += $NF } END { print sum }'; }

if [[ -z ${CONTROL:-} ]]; then
  nft 'add table ip m; add counter ip m sent; add chain ip m in { type filter hook input priority 0; }
    add rule ip m in ip saddr 127.0.0.1 ip daddr 127.0.1.3 counter name sent' || {
    echo "set-up failed"
    exit 2
  }
  create
  until (($(nft list counter ip m sent | awk '/bytes/ { print $4 }') > 60000)); do :; done # Early in the run.
  kill -STOP $creator || {
    echo "set-up failed"
    exit 2
  }
fi
t drain $rack 2>/dev/null || {
  echo "set-up failed"
  exit 2
}
echo "seats on the drained nodes: $(seats)"
if [[ ${CONTROL:-} ]]; then create; else kill -CONT $creator; fi
wait $creator
echo "create: exit $?: $(tail -1 "$W/create")"
stop $rack
sleep 5
t status | grep -v '^n[0-9]' | tee "$W/status"
grep -q ' 0  have no quorum' "$W/status"
