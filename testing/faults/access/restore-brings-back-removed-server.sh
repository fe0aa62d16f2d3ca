#!/usr/bin/env bash
# s3 loses its disk. The runbook is followed: bar it, delete the volume that had no other copy, and remove it. A backup
# is taken while it is barred. Later, another volume is deleted by mistake, and only that one is restored from the backup.
# Right: s3, which is barred in the backup and removed in the cluster, is still granted nothing.
# CONTROL=1 leaves s3 barred, and does not remove it.
. "$(dirname "$0")/../lib.sh"
need() { "$@" >"$W/out" 2>&1 || {
  echo "set-up failed: $*: $(<"$W/out")"
  exit 2
}; }
fleet 7
for n in $nodes; do start $n; done
found 3
whole 40 || {
  echo "set-up failed"
  exit 2
}
need t create pair s1 s3
need t bar s3
need t backup "$W/b.tpb"
[[ ${CONTROL:-} ]] || need t remove-server s3
echo "before the restore:"
t servers
before=$(t attach pair s3 --server s1 --epoch 2 2>&1)
echo "attach of s3: $before"
[[ $before == refused* ]] || {
  echo "set-up failed"
  exit 2
}

need t delete v1
printf '%s\n' volume,primary,secondary v1,s1,s2 >"$W/plan.csv"
need t restore "$W/b.tpb" --copies "$W/plan.csv"
cat "$W/out"
sleep 3

echo "after the restore:"
t servers
attach=$(t attach pair s3 --server s1 --epoch 2 2>&1)
echo "attach of s3: $attach"
promote=$(t promote pair --server s3 --epoch 3 2>&1)
echo "promote of s3: $promote"
[[ $attach != ok:* && $promote != ok:* ]]
