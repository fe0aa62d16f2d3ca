#!/bin/bash
# A restore with --trust-records gave v1 to the dropped copy s1, which saved that record. The operator follows "Undo a wrong
# choice", and gives it to s2. Then the restore is run again with fresh claims, as for other volumes that are still open.
# Right: nothing advises to delete v1 again. The same claims would follow a right first choice, so s1's is reported, and v1
# is already back once that is removed. CONTROL=1: s1 never saved the wrong record.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
epoch() { t read v1 | grep -oE 'epoch [0-9]+' | cut -d' ' -f2; }
cluster
quiet create v1 s1 s2
quiet put v1 first-epoch 1 --server s1 --epoch 1
must backup "$W/b.tpb"
must promote v1 --server s2 --epoch 1
claim s1 v1,1,s1,s2,,1
claim s2 v1,2,s2,,,1
claim s3
quiet delete v1
must restore "$W/b.tpb" --trust-records
wrong=$(epoch)
say restore "$W/b.tpb" --claims "$W/claims"
[[ $out == *"Undo a wrong choice"* ]] || fail "the wrong choice was not seen"
[[ ${CONTROL:-} ]] || claim s1 "v1,$wrong,s1,,,1"
say restore "$W/b.tpb" --claims "$W/claims" # With the record that s1 has saved since.
must delete v1 --force
printf '%s\n' volume,primary,secondary v1,s2, >"$W/plan.csv"
must restore "$W/b.tpb" --copies "$W/plan.csv"
claim s2 "v1,$(epoch),s2,,,1"
say restore "$W/b.tpb" --claims "$W/claims"
if [[ ! ${CONTROL:-} ]] && ((rc == 4)) && [[ $out == *"Two choices disagree"* && $out != *"Undo a wrong choice"* ]]; then
  claim s1
  say restore "$W/b.tpb" --claims "$W/claims"
fi
((rc == 0)) && exit 0
[[ $out == *"Undo a wrong choice"* ]] || fail "restore exited with $rc"
echo "BUG: restore advises to undo the right choice, in favour of the dropped copy"
exit 1
