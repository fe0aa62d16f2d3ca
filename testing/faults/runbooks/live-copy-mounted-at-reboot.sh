#!/bin/bash
# To move four nodes to new disks, their folders are copied while they run, and the disks go into fstab. s2 promotes. The
# machines reboot before the final copy, so the disks are mounted over the folders. Then the operator unmounts them again.
# Right: the nodes refuse: "An earlier copy of the last log is refused there in any case" (docs/storage.md).
# CONTROL=1: the nodes are restarted once between the copy and the reboot. Needs root, for loop devices.
. "$(dirname "$0")/common.sh"
four="n1 n2 n3 n4"
fleet 7
for n in $nodes; do start $n "$W/disk-$n/$n"; done
found 20
whole 90 || fail "not whole"
for n in $four; do
  disk ext4 520 "$W/new-$n"
  cp -a "$W/disk-$n/$n" "$W/new-$n/" 2>/dev/null
done
must promote v1 --server s2 --epoch 1
if [[ -n $CONTROL ]]; then
  stop $four
  for n in $four; do start $n "$W/disk-$n/$n"; done
  whole 90 || fail "not whole after the restart"
fi
stop $four
drop_marks $four
for n in $four; do mount --bind "$W/new-$n" "$W/disk-$n" || fail mount; done
for n in $four; do start $n "$W/disk-$n/$n"; done
for _ in $(seq 25); do kill -0 ${pid[n1]} 2>/dev/null && sleep 1; done
kill -0 ${pid[n1]} 2>/dev/null || {
  tail -1 "$W/n1.log" | sed "s#$W/##g" | cut -c1-150
  grep -q 'beneath the disk' "$W/n1.log" || fail "n1 died"
  echo "OK: refused"
  exit 0
}
ONLY='HEALTHY|Healthy|LOST|recover|old disk|set.aside' say status
echo "The operator sees the mistake, unmounts the disks, and starts the nodes on their true folders."
stop $four
for n in $four; do umount "$W/disk-$n" || fail umount; done
drop_marks $four # As the refusal of a missing disk says to.
rm "$W"/home/.local/state/tidepool/*.mount
for n in $four; do start $n "$W/disk-$n/$n"; done
whole 45
tail -3 "$W/n1.log" | sed "s#$W/##g" | cut -c1-300
ls "$W/disk-n1/n1"
ONLY='HEALTHY|Healthy|LOST|recover|old disk|set.aside' say status
say read v1
echo "BUG: the nodes ran on earlier copies that were mounted over their last folders"
exit 1
