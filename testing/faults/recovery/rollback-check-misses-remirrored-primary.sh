#!/bin/bash
# All nodes go back to old files and get a vouch. Before that, s2 was granted epoch 2 of v1, and has saved s3 as its mirror
# (step 4 of re-mirroring). Afterwards s1 is granted epoch 2 as well, and attaches s4. Both s1 and s2 take writes.
# Right: the check of the runbook, `recover volumes --claims DIR --plan FILE`, names v1.
# CONTROL=1: s2 has no mirror yet. ATTACHED=1: its attach of s3 was granted too, and s1 has since replaced s4 by s5.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
printf '%s\n' server,zone,rack s4,z,r0 s5,z,r1 >"$W/more.csv"
quiet add-servers "$W/more.csv"
quiet create v1 s1 s2
quiet put v1 first-epoch 1 --server s1 --epoch 1
sleep 2
kill -STOP "${pid[@]}"
for n in $nodes; do snapshot "$n"; done
kill -CONT "${pid[@]}"
must promote v1 --server s2 --epoch 1
[[ ${ATTACHED:-} ]] && must attach v1 --server s2 --epoch 2 s3
crash n{1..7}
rm -r /dev/shm/tidepool-*
for n in $nodes; do
  roll_back "$n"
  start "$n"
done
again 40 vouch --moved n{1..7} >/dev/null
await 40 v1 'epoch 1,' || fail "the cluster did not go back"
whole 30
must promote v1 --server s1 --epoch 1
must attach v1 --server s1 --epoch 2 s4
claim s1 v1,3,s1,s4,,1
claim s4 v1,3,s1,s4,,1
claim s5
if [[ ${CONTROL:-} ]]; then
  claim s2 v1,2,s2,,,1
  claim s3
elif [[ ${ATTACHED:-} ]]; then
  must attach v1 --server s1 --epoch 3 s5
  claim s1 v1,4,s1,s5,,1
  claim s4
  claim s5 v1,4,s1,s5,,1
  claim s2 v1,3,s2,s3,,1
  claim s3 v1,3,s2,s3,,1
else
  claim s2 v1,2,s2,,s3,1
  claim s3 v1,2,s2,,,1
fi
say recover volumes --claims "$W/claims" --plan "$W/plan.csv"
cat "$W/plan.csv"
grep -qw v1 <<<"$out" && exit 0
((rc == 0)) || fail "recover exited with $rc"
echo "BUG: the check exits with 0 and does not name v1, which has two primaries"
exit 1
