#!/bin/bash
# The disk of the nodes that `up` started turns read-only, as ext4 does after an error. The operator runs `down`, to replace it.
# Right: the nodes are stopped. CONTROL=1 leaves the disk writable. Needs root, for a loop device.
. "$(dirname "$0")/common.sh"
running() { grep -la -- "--data=$W/disk/nodes/[n]" /proc/[0-9]*/cmdline 2>/dev/null | wc -l; }
truncate -s 3G "$W/disk.img"
mkfs.ext4 -q "$W/disk.img"
mkdir "$W/disk"
mount -o loop,errors=remount-ro "$W/disk.img" "$W/disk" || fail mount
SHOW=1 must up --data "$W/disk/nodes" --no-api --no-rehearsal --replicas 10000 --max-volumes 20000
if [[ -z $CONTROL ]]; then
  mount -o remount,abort "$W/disk"
  touch "$W/disk/probe" 2>/dev/null && fail "the disk is still writable"
fi
sleep 3
echo "$(running) nodes run"
say down --data "$W/disk/nodes"
sleep 2
(($(running) == 0)) || {
  echo "BUG: down exited with $rc, and $(running) nodes still run"
  exit 1
}
echo OK
