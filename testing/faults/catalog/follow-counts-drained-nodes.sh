#!/bin/bash
# Drained nodes are safe to stop, so a `follow` must become `current` while all nodes that hold seats are up.
# A cluster of 8 nodes gets 7 new ones. The first 8 are drained and stopped. A new follow then has 30 s to say `current`.
# CONTROL=1 leaves the drained nodes running.
. "$(dirname "$0")/../lib.sh"
fail() {
  echo "set-up failed: $*"
  exit 2
}
fleet 8
for n in $nodes; do start $n; done
found 3
for i in $(seq 9 15); do echo "n$i,z,r$((i % 3)),m$i,127.0.1.$i:7400"; done >>"$W/nodes.csv"
for i in $(seq 9 15); do start n$i; done
end=$((SECONDS + 60))
until t status 2>&1 | grep -q '15 of 15'; do
  ((SECONDS < end)) || fail "new nodes"
  sleep 1
done
t drain $nodes 2>/dev/null || fail drain
t seeds >/dev/null || fail seeds
[[ ${CONTROL:-} ]] || stop $nodes
t list --server s1 || fail "the list is not complete"
timeout 30 ./tidepool follow s1 >"$W/stream" 2>&1
echo "30 s of follow:"
cat "$W/stream"
grep -q '^current' "$W/stream" || {
  echo "BUG: the stream never became current"
  exit 1
}
