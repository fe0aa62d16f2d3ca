#!/usr/bin/env bash
# n4 is down. n5-n7 are backed up as files. A failover of v1 is confirmed, and then all lose power. n4 comes back on its own disk,
# and n5-n7 on the restored files. n1-n3 stay off, with whole disks. The operator runs `remove --lost n1 n2 n3`, without --accept-loss.
# Right: it is refused. With n1-n3, each cell has 4 survivors. Without them it has one, and the failover is lost.
# CONTROL=1: n5-n7 come back empty instead.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 5
sleep 3
crash n4
sleep 4
copy_folders n5 n6 n7
sleep 2
must promote v1 --server s2 --epoch 1
crash n1 n2 n3 n5 n6 n7
rm -r /dev/shm/tidepool-*
for n in n5 n6 n7; do
  rm -r "$W/$n"
  [[ $CONTROL ]] || cp -a "$W/$n.files" "$W/$n"
done
for n in n4 n5 n6 n7; do start $n; done
end=$((SECONDS + 80))
until [[ $CONTROL ]] && sleep 20 || (($(t status 2>&1 | grep -c "disk: copy") == 3)); do
  ((SECONDS < end)) || fail "no copies"
  sleep 3
done
SHOW=10 say status
say remove --lost n1 n2 n3 || {
  [[ $out == *"would be lost"* ]] && exit 0
  fail remove
}
spares
again 30 seeds
again 90 recover catalog --accept-loss
SHOW=3 say recover volumes --trust-records
say read v1
exit 1
