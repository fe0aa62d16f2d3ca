#!/bin/bash
# The runbook "Restart or reboot by hand": `down`, reboot, `up`, and wait for `status` to exit with 0. The cluster file is
# beside the data, as by default. The disk was mounted by hand, and is not mounted after the reboot.
# Right: `up` refuses, or `status` is not healthy. No command says that the volume does not exist.
# CONTROL=1 mounts the disk again. Needs root, for a loop device.
. "$(dirname "$0")/common.sh"
disk ext4 600 "$W/disk"
export TIDEPOOL_CLUSTER=$W/disk/tidepool/cluster TIDEPOOL_JAVA_OPTS=-Duser.home=$W/home
options="--no-api --no-rehearsal --replicas 10000 --max-volumes 20000"
SHOW=1 must up $options
must create v1 s1 s2
must promote v1 --server s2 --epoch 1
must down
rm /dev/shm/tidepool-*/*.mark
sleep 1
umount "$W/disk" || fail umount
[[ -z $CONTROL ]] || mount -o loop "$W/disk.img" "$W/disk"
echo "The machine has rebooted, and has $(ls "$W"/home/.local/state/tidepool/*.mount | wc -l) notes of the mount point."
SHOW=1 say up $options || {
  echo "OK: up refuses"
  exit 0
}
whole 20
SHOW=1 say status
say read v1
[[ $out == *no-such-volume* ]] || {
  echo "OK"
  exit 0
}
say create v1 s1 s2
say promote v1 --server s1 --epoch 1
echo "BUG: the unmounted disk passed for no cluster at all"
exit 1
