#!/usr/bin/env bash
# A failover of v1 is confirmed by n1-n4. n2-n4 then go off, with whole disks. n1 is reinstalled on an empty disk, and cannot
# reach the other nodes yet. The operator's host reaches it, and runs `remove --lost n2 n3 n4`, without --accept-loss.
# Right: it is refused, since only n5-n7 would have any data, and they lack the failover.
# CONTROL=1: n1 reaches the others.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 5
sever '{ 127.0.0.1, 127.0.1.1-127.0.1.4 }' 127.0.1.5-127.0.1.7
must promote v1 --server s2 --epoch 1
crash n1 n2 n3 n4
rm -r "$W/n1"
drop_marks n1
if [[ $CONTROL ]]; then sever; else sever $n1 $others; fi
start n1
sleep 25
SHOW=1 say status
say remove --lost n2 n3 n4 || {
  [[ $out == *"would be lost"* ]] && exit 0
  fail remove
}
sever
spares
SHOW=1 say status
again 30 seeds
again 90 recover catalog --accept-loss
SHOW=2 say recover volumes --trust-records
say read v1
exit 1
