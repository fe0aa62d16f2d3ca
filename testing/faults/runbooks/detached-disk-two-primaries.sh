#!/bin/bash
# The data disks are unmounted under running nodes (`umount -l`), and each node's folder also exists beneath the mount.
# s2 promotes. Then the machines reboot, which mounts the disks again, and s1 promotes from the same epoch.
# Right: at most one of them gets epoch 2. No disk is restored, cloned or wiped.
# CONTROL=1 leaves the disks mounted. Needs root, for loop devices.
. "$(dirname "$0")/common.sh"
fleet 7
for n in $nodes; do
  disk ext4 520 "$W/$n"
  start $n
done
found 20
whole 60 || fail "not whole"
gone=${GONE:-$nodes}
[[ -z $CONTROL ]] || gone=
for n in $gone; do umount -l "$W/$n" || fail umount; done
echo "Unmounted:" $gone
sleep 5
SHOW=1 say status
say promote v1 --server s2 --epoch 1
first=$rc
grep -h -E 'ERROR|takes writes' "$W/n1.log" | sed "s#$W/##g; s/^/    n1: /" | cut -c1-200 | tail -2
echo "All machines reboot cleanly."
stop $nodes
drop_marks $nodes
sleep 1
for n in $gone; do mount -o loop "$W/$n.img" "$W/$n" || fail mount; done
for n in $nodes; do start $n; done
whole 30
head -1 "$W/status"
say promote v1 --server s1 --epoch 1
((first == 0 && rc == 0)) && {
  echo "BUG: epoch 2 has two primaries"
  exit 1
}
((first == 0 && rc > 1)) && {
  echo "BUG: the volume is lost"
  exit 1
}
((rc <= 1)) || fail "no answer"
echo "OK: one primary"
