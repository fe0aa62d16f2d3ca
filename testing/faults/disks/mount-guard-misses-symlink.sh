#!/usr/bin/env bash
# /etc/fstab names the node's disk by a path with a symbolic link in it, as /mnt/disk and /srv/disk are on CoreOS. After a reboot
# the disk is not mounted. Right: the node refuses to start, and writes nothing under the mount point.
# CONTROL=1 has the resolved path in /etc/fstab. The fstab is private to this script's mount namespace.
. "$(dirname "$0")/../lib.sh"

fleet 7
mkdir -p "$W/var/mnt/disk"
ln -s var/mnt "$W/mnt"
echo "LABEL=tidepool $W/${CONTROL:+var/}mnt/disk ext4 defaults,nofail 0 2" >"$W/fstab"
mount --bind "$W/fstab" /etc/fstab || {
  echo "set-up failed"
  exit 2
}
timeout 20 ./tidepool node --name n1 --topology "$W/nodes.csv" --data "$W/mnt/disk/n1" --no-rehearsal 2>&1 | grep ' read \|mounted'
[[ ! -e $W/mnt/disk/n1/store.id ]]
