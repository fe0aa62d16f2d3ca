#!/bin/bash
# A node's disk is mounted at one place and bound to another, as for a container. Its folder is below the mount point.
# After a reboot the disk is missing, and the bind shows an empty folder of the system disk.
# Right: the node refuses to start. CONTROL=1 has no bind after the reboot. Needs root, for a loop device.
. "$(dirname "$0")/common.sh"
disk ext4 520 "$W/disk"
mkdir "$W/data"
mount --bind "$W/disk" "$W/data" || fail bind
fleet 7
start n1 "$W/data/n1"
for n in n2 n3 n4 n5 n6 n7; do start $n; done
found 20
whole 60 || fail "not whole"
stop n1
drop_marks n1
umount "$W/data" "$W/disk" || fail umount
[[ -n $CONTROL ]] || mount --bind "$W/disk" "$W/data" || fail bind
start n1 "$W/data/n1"
sleep 8
grep -E 'read |error' "$W/n1.log" | tail -1 | sed "s#$W/##g" | cut -c1-200
kill -0 ${pid[n1]} 2>/dev/null || {
  echo "OK: refused"
  exit 0
}
echo "BUG: the unmounted disk has passed for an empty one"
exit 1
