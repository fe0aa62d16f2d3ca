#!/bin/bash
# A supervised volume's owner fills its keys after its first opening, so it has `last-served`. The cluster is lost, and
# `restore --trust-records` names s1. It shows only afterwards that s1 has lost its disk, so the operator trusts s2.
# Right: the host reads its data. CONTROL=1 leaves room in the keys.
# shellcheck disable=SC1091,SC2154
LIMIT=300
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
supervise s1 s2
quiet create v1 s1 s2
quiet cas v1 size 8M
connect v1
{ io 40 v1 'write -P 0xaa 0 1M' && await 40 v1 'secondary s2'; } || fail "the volume did not open"
[[ ${CONTROL:-} ]] || quiet cas v1 big "$(printf %07940d 0)"
must get v1 last-served
must backup "$W/b.tpb"
lose_cluster
crash s1 s2 host-v1
sleep 1
rm -r "$W/s1"
cluster --for-restore
must restore "$W/b.tpb" --trust-records
say get v1 last-served
supervise s1 s2
connect v1
sleep 8
say trust-copy v1 s2 --accept-loss
io 25 v1 'read -P 0xaa 0 1M' && {
  echo "ok: the host reads its data"
  exit 0
}
echo "BUG: the restore gave the room of last-served away, so the whole copy cannot be trusted"
exit 1
