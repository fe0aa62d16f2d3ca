#!/bin/bash
# A cluster with a supervised volume is lost, and its backup is restored into a second one, where a host writes. That one
# is given up too before its first backup, so the same backup is restored into a third, with fresh claims. No storage
# server loses anything.
# Right: the host reads its write, or the restore does not exit with 0.
# CONTROL=1 takes a backup of the second cluster, and restores that.
# shellcheck disable=SC1091,SC2154
LIMIT=300
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
serve() {
  supervise s1 s2 s3
  connect v1
}
write() { { io 40 v1 "write -P $1 0 1M" && await 40 v1 'secondary s'; } || fail "the volume did not open"; }
replace_cluster() {
  lose_cluster
  crash s1 s2 s3 host-v1
  sleep 1
  gather s1 s2 s3
  cluster --for-restore
  say restore "$W/b.tpb" --claims "$W/claims"
}
cluster
quiet create v1 s1 s2
quiet cas v1 size 8M
serve
write 0xaa
must backup "$W/b.tpb"
replace_cluster || fail "the first restore"
serve
write 0xbb
if [[ ${CONTROL:-} ]]; then
  rm "$W/b.tpb"
  must backup "$W/b.tpb"
fi
replace_cluster || {
  echo "ok: the restore says that the volume is not back"
  exit 0
}
serve
io 40 v1 'read -P 0xbb 0 1M' && {
  echo "ok: the host reads its write"
  exit 0
}
say read v1
say status >/dev/null
echo "status exits with $rc"
tail -qn 1 "$W/s1.log" "$W/s2.log"
echo "BUG: the restore called the volume proven and exited with 0, but neither of its whole copies serves it"
exit 1
