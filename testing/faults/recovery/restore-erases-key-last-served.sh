#!/bin/bash
# The owner of a volume that is not supervised keeps a key of its own, which it has called `last-served`. No page reserves
# Only an earlier release can write that key, so OLD names a built checkout of 0.7.0.
# that name. The volume is backed up, deleted and restored.
# Right: the key is back with its value. CONTROL=1 calls it `last-seen`. RECOVER=1 loses four disks, and runs `recover`.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
key=last-served
[[ ${CONTROL:-} ]] && key=last-seen
cluster
for v in v1 v2; do
  quiet create $v s1 s2
  "${OLD:?}/tidepool" put $v $key host-17 --server s1 --epoch 1 || fail put
done
quiet put v2 first-epoch 1 --server s1 --epoch 1
must backup "$W/b.tpb"
if [[ ${RECOVER:-} ]]; then
  crash n{1..4}
  drop_marks n{1..4}
  for n in n{1..4}; do
    rm -r "${W:?}/$n"
    start "$n"
  done
  again 90 recover catalog --accept-loss --keep-all
  again 60 recover volumes --trust-records --backup "$W/b.tpb"
else
  quiet delete v1
  quiet delete v2
  must restore "$W/b.tpb" --trust-records
fi
for v in v1 v2; do
  must get $v $key
  [[ $out == *host-17* ]] || {
    echo "BUG: the command exited with 0, and $v has lost its key $key"
    bug=1
  }
done
exit "${bug:-0}"
