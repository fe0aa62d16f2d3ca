#!/bin/bash
# Four of seven disks are lost, and `status` says that every cell is LOST.
# Right: within a minute `tidepool_cells_lost`, on which the alert TidepoolCellsLost rests, is above 0.
# CONTROL=1 loses no disk, and wants `status` and the metric to agree likewise.
. "$(dirname "$0")/common.sh"
API=
cluster 7 50
four="n1 n2 n3 n4"
stop $four
for n in $four; do
  [[ -n $CONTROL ]] || rm -r "$W/$n"
  start $n
done
end=$((SECONDS + 60))
sleep 15
while :; do
  lost=$(t status --json | jq .stuck.need_recovery)
  shown=$(metric cells_lost | awk '{print $2}')
  [[ -n $CONTROL || $lost -gt 0 ]] || fail "not lost"
  (((lost > 0) == (${shown:-0} > 0))) && {
    echo "OK: status has $lost, and the metric ${shown:-0}"
    exit 0
  }
  ((SECONDS < end)) || break
  sleep 5
done
metric 'cells' | grep . || fail "no metrics"
echo "BUG: status has $lost lost cells, and tidepool_cells_lost is 0 on every node"
exit 1
