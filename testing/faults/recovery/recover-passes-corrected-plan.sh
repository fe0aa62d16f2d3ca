#!/bin/bash
# Four disks are lost. The operator writes a plan, names the dropped copy s1 by mistake, and runs `recover volumes --copies`.
# The row is then corrected to s2, and the command is run again.
# Right: the second run names the volume and exits with 5, or else s2 is its primary.
# CONTROL=1 also gives the second run a backup, with which it sees the conflict.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
quiet create vol s1 s2
quiet put vol first-epoch 1 --server s1 --epoch 1
quiet backup "$W/b.tpb"
crash n{1..4}
drop_marks n{1..4}
for n in n{1..4}; do
  rm -r "${W:?}/$n"
  start "$n"
done
again 60 recover catalog --accept-loss
say recover volumes --plan "$W/plan.csv"
sed -i 's/^vol,,/vol,s1,/' "$W/plan.csv"
must recover volumes --copies "$W/plan.csv"
sed -i 's/^vol,s1,/vol,s2,/' "$W/plan.csv"
cat "$W/plan.csv"
say recover volumes --copies "$W/plan.csv" ${CONTROL:+--backup "$W/b.tpb"}
said=$out code=$rc
must read vol
[[ $out == *"primary s2"* ]] && exit 0
((code == 5)) && grep -qw vol <<<"$said" && exit 0
((code == 0)) || fail "recover exited with $code"
echo "BUG: the plan names s2, and recover exited with 0 and said nothing, but s1 is the primary"
exit 1
