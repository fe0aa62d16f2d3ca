#!/usr/bin/env bash
# A whole cluster is restored from files. Each node has an ext4 disk, and the backup is copied over the existing files. Set
# JAVA_HOME to Java 17.0.10 or earlier, which reads no birth time. Needs root, for loop devices.
# Right: no epoch is granted twice.
if [[ -z ${DISKS:-} ]]; then
  DISKS=$(mktemp -d)
  export DISKS
  trap 'rm -rf "$DISKS"' EXIT
  unshare --mount bash -c 'for n in n{1..7}; do
      mkdir "$DISKS/$n" && mkfs.ext4 -q "$DISKS/$n.img" 256M >/dev/null && mount -o loop "$DISKS/$n.img" "$DISKS/$n" || exit 2
    done; bash "$0"' "$0"
  exit
fi
LIMIT=400
. "$(dirname "$0")/lib.sh"

fleet 7
for n in $nodes; do
  mkdir "$DISKS/$n/data"
  ln -s "$DISKS/$n/data" "$W/$n"
  start $n
done
found 20
whole 30
sleep 8 # witnesses begin at protocol level 2
kill -STOP "${pid[@]}"
for n in $nodes; do cp -a "$W/$n/." "$W/$n.backup"; done
kill -CONT "${pid[@]}"
first=$(t promote v1 --server s2 --epoch 1)
echo "before the restore, s2: $first"
# The note takes two inodes in turn. Let it be renewed twice: by the minute, and by the stop.
for n in $nodes; do while cmp -s "$W/$n/store.birth" "$W/$n.backup/store.birth"; do sleep 1; done; done
stop $nodes
rm -r /dev/shm/tidepool-* # the reboot
for n in $nodes; do
  for file in "$W/$n"/segment-*; do [[ -e $W/$n.backup/${file##*/} ]] || rm "$file"; done
  cp -a "$W/$n.backup/." "$W/$n/"
  : >"$W/$n.log"
  echo "$n: store.birth says '$(<"$W/$n/store.birth")', and has inode $(stat -c %i "$W/$n/store.birth")"
done
for n in $nodes; do start $n; done
whole 25
head -1 "$W/status"
second=$(t promote v1 --server s1 --epoch 1 2>&1)
echo "after the restore, s1: $second"
echo "nodes that logged that their folder is a copy: $(grep -l 'copied, restored' "$W"/n?.log | wc -l) of 7"
[[ $first == ok:* && $second != ok:* ]]
