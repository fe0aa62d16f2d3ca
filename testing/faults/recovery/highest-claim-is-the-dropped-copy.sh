#!/bin/bash
# A backup has a supervised volume on s1 (primary) and s2. Then s3 takes the place of s2, and a host writes. The cluster is
# lost, and `restore --trust-records` rightly names s1. It shows only afterwards that s1 has lost its disk. As the runbook
# says, the operator gives `trust-copy` the server whose claims show the highest epoch. s2 has been started, and s3 not yet.
# ALL=1 has started s3 too.
# Right: the claims single out s3, and the host reads its last write. CONTROL=1 starts neither before the claims are read.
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
must backup "$W/b.tpb"
crash s2
await 20 v1 'no secondary' || fail "s2 was not dropped"
supervise s3
await 60 v1 'secondary s3' || fail "s3 got no copy"
io 20 v1 'write -P 0xbb 0 1M' || fail "the last write"
lose_cluster
crash s1 s3 host-v1
sleep 1
rm -r "$W/s1"
cluster --for-restore
must restore "$W/b.tpb" --trust-records
supervise s1
[[ ${CONTROL:-} ]] || supervise s2 ${ALL:+s3}
connect v1
io 15 v1 'read 0 1M' && fail "the volume does not wait"
gather s2 s3
best=$(grep -h ',v1,' "$W"/claims/s[23].csv | sort -s -t, -k3,3nr | head -1 | cut -d, -f1)
for server in s2 s3; do [[ ${pid[$server]:-} ]] || supervise $server; done
must trust-copy v1 "$best" --accept-loss
{ io 40 v1 'read 0 1M' && await 40 v1 'secondary s'; } || fail "nothing is served"
io 10 v1 'read -P 0xbb 0 1M' && {
  echo "ok: the host reads its last write"
  exit 0
}
sleep 15
echo "copies that still have the last write: $(LC_ALL=C grep -laP '\xbb{4096}' "$W"/s?/volumes/v1/blocks.raw | wc -l)"
echo "BUG: the runbook's rule chose $best, and the host lost its last write"
exit 1
