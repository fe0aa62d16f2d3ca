#!/bin/bash
# Four nodes run on their data disks. A new disk is mounted on the same mount point, over the first, which is busy.
# Each node exits with 70 and is started again, as by a service manager.
# Right: the nodes refuse, as docs/storage.md says of an empty folder "on a disk that was mounted over the last folder".
# CONTROL=1 has the first folders on the system disk. Needs root, for loop devices.
. "$(dirname "$0")/common.sh"
four="n1 n2 n3 n4"
fleet 7
for n in $four; do
  [[ -n $CONTROL ]] || disk ext4 520 "$W/disk-$n"
  start $n "$W/disk-$n/$n"
done
for n in n5 n6 n7; do start $n; done
found 20
whole 60 || fail "not whole"
for n in $four; do
  disk ext4 520 "$W/new-$n"
  mkdir "$W/new-$n/$n"
done
for n in $four; do mount --bind "$W/new-$n" "$W/disk-$n" || fail mount; done
for n in $four; do
  wait ${pid[$n]}
  (($? == 70)) || fail "$n did not exit with 70"
  start $n "$W/disk-$n/$n"
done
sleep 12
grep -E 'read |beneath' "$W/n1.log" | tail -1 | sed "s#$W/##g" | cut -c1-150
kill -0 ${pid[n1]} 2>/dev/null || {
  grep -q 'beneath the disk' "$W/n1.log" || fail "n1 died"
  echo "OK: refused"
  exit 0
}
ONLY='HEALTHY|Healthy|LOST|recover' say status
echo "BUG: the nodes run on the empty disks"
exit 1
