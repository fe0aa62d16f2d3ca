#!/bin/bash
# The data folders are restored from files. The volume `late` was created after those were copied, and has failed over to
# s2. The backup and the claims have it. Between `recover catalog` and `recover volumes`, the provisioner repeats its
# `create --csv`, which is "always safe".
# Right: `recover volumes` names `late` and exits with 5, or else it has the keys of the backup and s2 as its primary.
# CONTROL=1 leaves the repeated create out.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
quiet create early s1 s2
quiet put early first-epoch 1 --server s1 --epoch 1
sleep 1
kill -STOP "${pid[@]}"
for n in $nodes; do snapshot "$n"; done
kill -CONT "${pid[@]}"
printf '%s\n' volume,primary,secondary late,s1,s2 >"$W/volumes.csv"
again 20 create --csv "$W/volumes.csv"
quiet put late first-epoch 1 --server s1 --epoch 1
quiet put late owner alice --server s1 --epoch 1
must promote late --server s2 --epoch 1 # s1 is dropped, and lacks all later blocks.
must backup "$W/b.tpb"
crash n{1..7}
drop_marks n{1..7}
for n in $nodes; do
  rm -r "${W:?}/$n"
  cp -a "$W/$n.image" "$W/$n"
  start "$n"
done
claim s1 early,1,s1,s2,,1 late,1,s1,s2,,1
claim s2 early,1,s1,s2,,1 late,2,s2,,,1
claim s3
again 90 recover catalog --accept-loss --keep-all
[[ ${CONTROL:-} ]] || again 30 create --csv "$W/volumes.csv"
say recover volumes --claims "$W/claims" --backup "$W/b.tpb"
said=$out code=$rc
quiet read early
say get late owner
[[ $out == *"primary s2"* && $out == *alice* ]] && exit 0
((code == 5)) && grep -qw late <<<"$said" && {
  echo "ok: it is named"
  exit 0
}
((code == 0)) || fail "recover exited with $code"
say restore "$W/b.tpb" --claims "$W/claims"
echo "BUG: recover exited with 0 and did not name late, which has the dropped copy as its primary, and no keys"
exit 1
