#!/bin/bash
# The data folders are restored from files. The volume `late` was created after those were copied, and has failed over to
# s2, so only the claims know it. The operator follows the runbook: writes a plan, names s2, and runs --copies. While the
# plan is being filled in, the provisioner repeats its `create --csv`, which is "always safe".
# Right: `recover volumes --copies` names `late` and exits with 5, or else s2 is its primary.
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
must promote late --server s2 --epoch 1 # s1 is dropped, and lacks all later blocks.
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
say recover volumes --claims "$W/claims"
say recover volumes --claims "$W/claims" --plan "$W/plan.csv"
sed -i 's/^late,,/late,s2,/' "$W/plan.csv"
cat "$W/plan.csv"
grep -q '^late,s2,' "$W/plan.csv" || fail "the plan has no row for late"
[[ ${CONTROL:-} ]] || again 30 create --csv "$W/volumes.csv"
say recover volumes --copies "$W/plan.csv"
said=$out code=$rc
must read late
[[ $out == *"primary s2"* ]] && exit 0
((code == 5)) && grep -qw late <<<"$said" && {
  echo "ok: it is named"
  exit 0
}
((code == 0)) || fail "recover exited with $code"
echo "BUG: the plan names s2, and recover exited with 0, but the dropped copy s1 is the primary of late"
exit 1
