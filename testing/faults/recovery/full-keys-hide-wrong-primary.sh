#!/bin/bash
# A volume's keys take 8,150 of the 8,192 bytes. It fails over to s2 after the backup, is deleted, and is restored with
# --trust-records, so on the dropped copy s1. The operator then runs the restore with the claims, and with a plan that names s2.
# Right: both runs name the volume and exit with 4, as they do with fewer keys. CONTROL=1 has fewer keys.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
quiet create v1 s1 s2
quiet put v1 first-epoch 1 --server s1 --epoch 1
size=8125
[[ ${CONTROL:-} ]] && size=4000
quiet put v1 big "$(head -c $size /dev/zero | tr '\0' x)" --server s1 --epoch 1
must backup "$W/b.tpb"
must promote v1 --server s2 --epoch 1
claim s1 v1,1,s1,s2,,1
claim s2 v1,2,s2,,,1
claim s3
quiet delete v1
must restore "$W/b.tpb" --trust-records
say restore "$W/b.tpb" --claims "$W/claims"
by_claims=$rc
printf '%s\n' volume,primary,secondary,last_epoch v1,s2,,2 >"$W/plan.csv"
say restore "$W/b.tpb" --copies "$W/plan.csv"
by_plan=$rc
must get v1 restored-from
((by_claims == 4 && by_plan == 4)) && exit 0
((by_claims == 0 || by_plan == 0)) || fail "restore exited with $by_claims and $by_plan"
echo "BUG: restore exited with $by_claims for the claims and $by_plan for the plan, and the dropped copy s1 stays primary"
exit 1
