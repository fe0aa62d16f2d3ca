#!/bin/bash
# All nodes go back to old files and get a vouch, which is the disaster of the runbook "The cluster has forgotten decisions". After the
# copy, s2 had been granted epoch 2 of v1 and v2, and v3 was created. Afterwards s1 is granted epoch 2 of v1 as well.
# Right: the runbook's check, `recover volumes --claims DIR --plan FILE`, names v1 (two primaries in one epoch) and v3
# (forgotten), as it names v2.
# CONTROL=1 leaves out the second grant and v3.
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
quiet create v1 s1 s2
quiet create v2 s1 s2
sleep 2
kill -STOP "${pid[@]}"
for n in $nodes; do snapshot $n; done
kill -CONT "${pid[@]}"
must promote v1 --server s2 --epoch 1
must promote v2 --server s2 --epoch 1
[[ ${CONTROL:-} ]] || must create v3 s1 s2
crash $nodes
rm -r /dev/shm/tidepool-*
for n in $nodes; do
  roll_back $n
  start $n
done
again 40 vouch --moved $nodes >/dev/null
await 40 v1 'epoch 1,' && await 30 v2 'epoch 1,' || fail "the cluster did not go back"
whole 30
if [[ ${CONTROL:-} ]]; then
  claim s1 v1,1,s1,s2,,1 v2,1,s1,s2,,1
  claim s2 v1,2,s2,,,1 v2,2,s2,,,1
  wanted=v1
else
  must promote v1 --server s1 --epoch 1
  claim s1 v1,2,s1,,,1 v2,1,s1,s2,,1 v3,1,s1,s2,,1
  claim s2 v1,2,s2,,,1 v2,2,s2,,,1 v3,1,s1,s2,,1
  wanted="v1 v3"
fi
claim s3
say recover volumes --claims "$W/claims" --plan "$W/plan.csv"
said=$out
grep -qw v2 <<<"$said" || fail "not even v2 is named"
must promote v2 --server s2 --epoch 1
must promote v2 --server s2 --epoch 2 # Step 3, for what was listed.
say recover volumes --claims "$W/claims" --plan "$W/plan2.csv"
for v in $wanted; do grep -qw $v <<<"$said" || {
  echo "BUG: $v is not named"
  bug=1
}; done
exit ${bug:-0}
