#!/bin/bash
# The nodes are stopped, and their folders are moved off their data disks to the system disks, with `vouch --moved`.
# s2 promotes. After a reboot the data disks are mounted again, over the folders of the last runs.
# Right: the nodes refuse them, as docs/storage.md says of an "old folder ... on a disk that was mounted over the last folder".
# CONTROL=1 does not mount them. CONTROL=empty mounts them emptied, which is refused. Needs root, for loop devices.
. "$(dirname "$0")/common.sh"
fleet 7
for n in $nodes; do
  disk ext4 520 "$W/disk-$n"
  start $n "$W/disk-$n/$n"
done
found 20
whole 60 || fail "not whole"
stop $nodes
for n in $nodes; do
  cp -a "$W/disk-$n/$n" "$W/moving"
  [[ $CONTROL != empty ]] || rm -r "$W/disk-$n/$n"
  umount "$W/disk-$n" || fail umount
  mv "$W/moving" "$W/disk-$n/$n"
done
# As the refusal of a missing disk says to.
drop_marks $nodes
rm "$W"/home/.local/state/tidepool/*.mount
for n in $nodes; do start $n "$W/disk-$n/$n"; done
end=$((SECONDS + 60))
until t vouch $nodes --moved >/dev/null 2>&1; do
  ((SECONDS < end)) || fail vouch
  sleep 1
done
whole 60 || fail "not whole after the move"
must promote v1 --server s2 --epoch 1
echo "All machines reboot cleanly."
stop $nodes
drop_marks $nodes
[[ $CONTROL == 1 ]] || for n in $nodes; do mount -o loop "$W/disk-$n.img" "$W/disk-$n" || fail mount; done
for n in $nodes; do start $n "$W/disk-$n/$n"; done
sleep 10
kill -0 ${pid[n1]} 2>/dev/null || {
  tail -1 "$W/n1.log" | sed "s#$W/##g" | cut -c1-150
  grep -q 'beneath the disk' "$W/n1.log" || fail "n1 died"
  echo "OK: refused"
  exit 0
}
whole 40
head -1 "$W/status"
say promote v1 --server s1 --epoch 1 && {
  echo "BUG: epoch 2 has two primaries"
  exit 1
}
((rc == 1)) || fail "no answer"
echo "OK: one primary"
