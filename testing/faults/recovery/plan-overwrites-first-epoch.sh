#!/bin/bash
# v1 is deleted by mistake, and the provisioner makes it again, empty, on s3. s1 still has the old blocks. The operator
# deletes the new one, and restores the old one by a plan, in which only the primary is filled in: s1.
# Right: the key `first-epoch` is that of the backup and of the copy on s1. With any other value, docs/integration.md has s1
# clear the flag that says its copy is complete. CONTROL=1: s3 has freed its copy before the claims are gathered.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
quiet create v1 s1 s2
quiet put v1 first-epoch 1 --server s1 --epoch 1
quiet put v1 owner alice --server s1 --epoch 1
must backup "$W/b.tpb"
quiet delete v1
must create v1 s3
quiet put v1 first-epoch 3 --server s3 --epoch 3
claim s1 v1,1,s1,s2,,1
claim s2 v1,1,s1,s2,,1
if [[ ${CONTROL:-} ]]; then claim s3; else claim s3 v1,3,s3,,,3; fi
quiet delete v1
must restore "$W/b.tpb" --claims "$W/claims" --plan "$W/plan.csv"
sed -i 's/^v1,,/v1,s1,/' "$W/plan.csv"
cat "$W/plan.csv"
say restore "$W/b.tpb" --copies "$W/plan.csv" || {
  echo "ok: the plan was not taken"
  exit 0
}
must get v1 first-epoch
[[ $out == *"primary s1"*"= 1" ]] || {
  echo "BUG: restore exited with 0, and gave v1 the first epoch of another volume, which neither the backup nor s1 has"
  exit 1
}
echo ok
