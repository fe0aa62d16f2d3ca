#!/bin/bash
# A backup has a supervised volume on s1 (primary) and s2. Then s2 goes down, s3 takes its place, and a host writes. The
# cluster is lost, and `restore --trust-records` rightly names s1, which was never deposed. It shows only afterwards that
# s1 has come up empty. s2 returns with its old blocks, and s3 a little later with every write.
# LATE=1 leaves s3 out: s1's disk is only not mounted at its first start, and is mounted afterwards.
# PLAN=1 names s1 in a plan.
# Right: the host never reads the old blocks, and reads its last write once s1 has its disk or s3 is trusted.
# CONTROL=1 takes the backup after s2 was dropped.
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
sleep 2
[[ ${CONTROL:-} ]] || must backup "$W/b.tpb"
crash s2
await 20 v1 'no secondary' || fail "s2 was not dropped"
if [[ ! ${LATE:-} ]]; then
  supervise s3
  await 60 v1 'secondary s3' || fail "s3 got no copy"
fi
io 20 v1 'write -P 0xbb 0 1M' || fail "the last write"
[[ ! ${CONTROL:-} ]] || must backup "$W/b.tpb"
must read v1
lose_cluster
crash s1 host-v1
[[ ${LATE:-} ]] || crash s3
sleep 1
mv "$W/s1" "$W/s1.disk"
cluster --for-restore
if [[ ${PLAN:-} ]]; then
  must restore "$W/b.tpb" --plan "$W/plan.csv"
  sed -i 's/^v1,,/v1,s1,/' "$W/plan.csv"
  must restore "$W/b.tpb" --copies "$W/plan.csv"
else
  must restore "$W/b.tpb" --trust-records
fi
supervise s1 s2
connect v1
stale=
io 25 v1 'read 0 1M' && stale=yes
say read v1
if [[ ${LATE:-} ]]; then
  stop s1
  rm -r "$W/s1"
  mv "$W/s1.disk" "$W/s1"
  supervise s1
else
  supervise s3
fi
sleep 20
[[ ${LATE:-} || $stale ]] || say trust-copy v1 s3 --accept-loss
say read v1
grep -h 'v1:' "$W"/s?.log | sort | tail -12
echo "copies that still have the last write: $(LC_ALL=C grep -laP '\xbb{4096}' "$W"/s?/volumes/v1/blocks.raw | wc -l)"
[[ ! $stale ]] && io 30 v1 'read -P 0xbb 0 1M' && {
  echo "ok: the host reads its last write"
  exit 0
}
echo "BUG: the dropped copy was served, or the host did not read its last write in the end"
exit 1
