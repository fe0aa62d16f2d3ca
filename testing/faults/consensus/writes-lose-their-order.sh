#!/usr/bin/env bash
# Seven healthy nodes, no fault. One thread of one Java client sends put k=1, k=2, k=3, k=4 to a volume that it has not
# used yet, and then waits for all four. It also sends an attach, and right behind it a put in the epoch that follows.
# Right: "within one proposer, writes keep their order" (docs/protocol.md), so k is 4 and the put is granted.
# CONTROL=1 holds each volume first, so that no put needs a look-up, and waits for the attach.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"

fleet 7
for n in $nodes; do start $n; done
found 300
whole 60 || {
  echo "set-up failed"
  exit 2
}
(program Ordered "$TIDEPOOL_CLUSTER" 300 "$([[ ${CONTROL:-} == 1 ]] && echo true || echo false)") | tee "$W/out"
grep -q 'volumes hold' "$W/out" || {
  echo "set-up failed"
  exit 2
}
grep -q '^0 of .*; 0 of' "$W/out"
