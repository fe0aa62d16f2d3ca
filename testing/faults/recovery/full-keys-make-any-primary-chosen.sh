#!/bin/bash
# A supervised volume's keys are full from before its first opening, so its restore has no room for `restored-from`. The
# claims prove s1, where a host writes. Then s1 goes down. The operator bars it, and attaches and promotes s2, whose blocks
# are from before the restore. s1 returns later with its disk.
# Right: the host never reads the old blocks, and the last write is kept. CONTROL=1 leaves room in the keys.
# shellcheck disable=SC1091,SC2154
LIMIT=300
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
epoch() { t read v1 | grep -oP 'epoch \K\d+'; }
cluster
quiet create v1 s1 s2
quiet cas v1 size 8M
[[ ${CONTROL:-} ]] || quiet cas v1 big "$(printf %08125d 0)"
supervise s1 s2
connect v1
{ io 40 v1 'write -P 0xaa 0 1M' && await 40 v1 'secondary s2'; } || fail "the volume did not open"
sleep 2
must backup "$W/b.tpb"
lose_cluster
crash s1 s2 host-v1
sleep 1
gather s1 s2
claim s3
cluster --for-restore
must restore "$W/b.tpb" --claims "$W/claims"
supervise s1
connect v1
io 40 v1 'write -P 0xbb 0 1M' || fail "the last write"
crash s1
supervise s2
sleep 5
say bar s1
must attach v1 s2 --server barred:s1 --epoch "$(epoch)"
sleep 5
say promote v1 --server s2 --epoch "$(epoch)"
stale=
io 15 v1 'read -P 0xaa 0 1M' && stale=yes
must unbar s1
supervise s1
sleep 20
say read v1
grep -h 'v1:' "$W"/s?.log | sort | tail -8
echo "copies that still have the last write: $(LC_ALL=C grep -laP '\xbb{4096}' "$W"/s?/volumes/v1/blocks.raw | wc -l)"
[[ $stale ]] || {
  echo "ok: the old copy was not served"
  exit 0
}
echo "BUG: a copy from before the restore passed for the chosen one, and the host read its old blocks"
exit 1
