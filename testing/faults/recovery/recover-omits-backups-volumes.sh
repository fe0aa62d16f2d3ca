#!/bin/bash
# The data folders are restored from files. One volume was created after those files were copied, and is in the backup
# that `recover volumes --backup` is given.
# Right: that volume is back, or the command names it.
# CONTROL=1 copies the files after the creation.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
copy() {
  kill -STOP "${pid[@]}"
  for n in n{1..7}; do snapshot "$n"; done
  kill -CONT "${pid[@]}"
}
cluster
quiet create early s1 s2
[[ ${CONTROL:-} ]] || copy
again 20 create late s1 s2
quiet put late k kept --server s1 --epoch 1
[[ ${CONTROL:-} ]] && copy
must backup "$W/b.tpb"
crash n{1..7}
drop_marks n{1..7}
for n in n{1..7}; do
  rm -r "${W:?}/$n"
  cp -a "$W/$n.image" "$W/$n"
  start "$n"
done
again 90 recover catalog --accept-loss --keep-all
say recover volumes --trust-records --backup "$W/b.tpb"
report=$out code=$rc
quiet read early
say get late k
[[ $out == *kept* ]] || grep -qw late <<<"$report" || {
  echo "BUG: exit $code, and a volume of the backup is neither back nor named"
  exit 1
}
echo ok
