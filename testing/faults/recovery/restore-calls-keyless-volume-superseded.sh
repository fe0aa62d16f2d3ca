#!/bin/bash
# The backup at hand lacks v2, so a plan brings it back without its keys. Then a newer backup turns up, which has them.
# v2 was never deleted. It failed over once after that backup.
# Right: restoring the newer backup brings the keys, or names v2 and exits with 4. CONTROL=1 leaves the failover out.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
quiet create v1 s1 s2
must backup "$W/a.tpb"
quiet create v2 s1 s2
quiet put v2 first-epoch 1 --server s1 --epoch 1
quiet put v2 owner alice --server s1 --epoch 1
must backup "$W/b.tpb"
record=1,s1,s2
if [[ ! ${CONTROL:-} ]]; then
  must promote v2 --server s1 --epoch 1
  record=2,s1,
fi
lose_cluster
claim s1 v1,1,s1,s2,,1 "v2,$record,,1"
claim s2 v1,1,s1,s2,,1 v2,1,s1,s2,,1
claim s3
cluster --for-restore
must restore "$W/a.tpb" --claims "$W/claims" --plan "$W/plan.csv"
sed -i 's/^v2,,/v2,s1,/' "$W/plan.csv"
must restore "$W/a.tpb" --copies "$W/plan.csv"
say restore "$W/b.tpb" --claims "$W/claims"
code=$rc
must get v2 owner
[[ $out == *alice* ]] || ((code == 4)) || {
  echo "BUG: restore exited with $code and says that v2 was deleted, and its keys are not back"
  exit 1
}
echo ok
