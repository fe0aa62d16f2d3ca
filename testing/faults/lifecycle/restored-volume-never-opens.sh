#!/usr/bin/env bash
# A volume is created and given its size, the nightly backup runs, and a host first opens the volume after that.
# The cluster is lost, and is restored by the runbook. Both servers keep their disks, and there was no failover.
# Right: once `restore` has brought the volume back and exited with 0, a host reads what it wrote.
# CONTROL=1: the backup is taken after the host has opened the volume.
source "$(dirname "$0")/common.sh"
cluster 2
agent s1 s2
volume solo s1
volume pair s1 s2
[[ ${CONTROL:-} ]] || t backup "$W/b.tpb" >/dev/null 2>&1 || broken backup
for v in solo pair; do
  connect $v
  io $v 'write -P 0x11 0 1M' && within 30 paired $v || broken "write"
done
[[ -e $W/b.tpb ]] || t backup "$W/b.tpb" >/dev/null 2>&1 || broken backup
lose_cluster
cluster 2 --for-restore
if ! t restore "$W/b.tpb" --hosts keep --claims "$W/claims" 2>&1; then
  printf '%s\n' volume,primary,secondary solo,s1, pair,s1, >"$W/plan.csv"
  t restore "$W/b.tpb" --hosts keep --copies "$W/plan.csv" 2>&1 || broken restore
fi
stop s1 s2 connect-solo connect-pair
agent s1 s2
bad=0
for v in solo pair; do
  connect $v
  got=$(WAIT=20 byte $v 0)
  say "$v: $(record $v); a host reads $got"
  [[ $got == 11 ]] || bad=1
done
((bad)) || exit 0
tail -n 2 "$W/s1.log"
say "BUG: a restored volume does not give its blocks"
exit 1
