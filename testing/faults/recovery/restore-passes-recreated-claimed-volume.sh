#!/bin/bash
# After the last backup, a volume that was deleted by mistake is restored. Then v2 is created, and fails over to s2. The
# cluster is lost, and a new one is founded with --for-restore. The provisioner repeats its `create --csv` too early.
# Right: `restore --claims` names v2 and exits with 4, as the dropped copy is now its primary.
# CONTROL=1 leaves out the restore in the old cluster.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
quiet create v1 s1 s2
must backup "$W/b.tpb"
if [[ ! ${CONTROL:-} ]]; then
  quiet delete v1
  must restore "$W/b.tpb" --trust-records
fi
printf '%s\n' volume,primary,secondary v2,s1,s2 >"$W/volumes.csv"
quiet create --csv "$W/volumes.csv"
first=$(t read v2 | grep -oP 'epoch \K\d+')
quiet put v2 first-epoch "$first" --server s1 --epoch "$first"
must promote v2 --server s2 --epoch "$first" # s1 is dropped, and lacks all later blocks.
lose_cluster
claim s1 v1,1,s1,s2,,1 "v2,$first,s1,s2,,$first"
claim s2 v1,1,s1,s2,,1 "v2,$((first + 1)),s2,,,$first"
claim s3
cluster --for-restore
must create --csv "$W/volumes.csv"
say restore "$W/b.tpb" --claims "$W/claims"
said=$out code=$rc
must read v2
((code == 4)) && grep -qw v2 <<<"$said" && {
  echo "ok: it is named"
  exit 0
}
((code == 0)) || fail "restore exited with $code"
echo "BUG: restore exited with 0 and did not name v2, whose primary is the copy that the claims show as dropped"
exit 1
