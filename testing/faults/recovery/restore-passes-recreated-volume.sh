#!/bin/bash
# A cluster is lost, and a new one is founded with --for-restore. The provisioner repeats its `create --csv`, which is
# "always safe", before the operator has run `restore --claims`.
# Right: if `restore` exits with 0, the volume has the backup's keys and the primary that the claims prove. Otherwise it
# names the volume and exits with another code, as it does without --for-restore.
# CONTROL=1 leaves the repeated create out. PLAIN=1 leaves --for-restore out.
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
printf '%s\n' volume,primary,secondary v1,s1,s2 >"$W/volumes.csv"
quiet create --csv "$W/volumes.csv"
quiet create v2 s1 s2
quiet cas v1 first-epoch 1
quiet cas v1 owner alice
quiet cas v2 first-epoch 1
must promote v1 --server s2 --epoch 1 # s1 is dropped, and lacks all later blocks.
must backup "$W/b.tpb"
lose_cluster
claim s1 v1,1,s1,s2,,1 v2,1,s1,s2,,1
claim s2 v1,2,s2,,,1 v2,1,s1,s2,,1
claim s3
if [[ ${PLAIN:-} ]]; then cluster; else cluster --for-restore; fi
[[ ${CONTROL:-} ]] || say create --csv "$W/volumes.csv"
say restore "$W/b.tpb" --claims "$W/claims"
code=$rc said=$out
say read v1
record=$out
say get v1 owner
[[ $record == *"primary s2"* && $out == *alice* ]] && {
  echo "ok: v1 is back"
  exit 0
}
((code != 0)) && grep -qw v1 <<<"$said" && {
  echo "ok: restore named v1 and exited with $code"
  exit 0
}
echo "BUG: restore exited with $code and did not name v1, which has the dropped copy as its primary, and no keys"
exit 1
