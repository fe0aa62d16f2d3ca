#!/bin/bash
# The nodes share a disk, as those of `up` do, and it stops taking writes. No volume can commit.
# Right: `status` counts cells without a quorum, or says that it could not count. It does not say that every cell can
# commit, or that every cell is whole and set-aside files can go.
# CONTROL=1 has n7 on another disk, which stays good. Needs root, for a loop device.
. "$(dirname "$0")/common.sh"
disk ext4 520 "$W/disk"
D=$W/disk API=
fleet 7
for n in $nodes; do if [[ $n == n7 && -n $CONTROL ]]; then start n7 "$W/n7"; else start $n; fi; done
found 50
whole 60 || fail "not whole"
# n1 finds its log damaged and sets it aside, while repair is stopped.
must repair stop
stop n1
for file in "$D"/n1/segment-*; do dd if=/dev/zero of="$file" bs=512 seek=2 count=1 conv=notrunc status=none; done
start n1
end=$((SECONDS + 40))
until t status 2>&1 | grep -q "Keep them"; do
  ((SECONDS < end)) || fail "nothing set aside"
  sleep 1
done
ONLY='HEALTHY|Healthy|cells, for|no quorum|set-aside|deleted|Keep them' SHOW=9
say status
echo "The disk fails."
python3 -c 'import fcntl, os, struct, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587D, struct.pack("I", 0))' "$D" || fail shutdown
sleep 8
ONLY=. say promote v1 --server s2 --epoch 1 --timeout 3
((rc > 2)) || fail "the promote was answered"
say status
echo "The metrics, summed over the nodes:"
metric cells >/dev/null
metric 'cells|disk_fault|full' | sed 's/^/    /'
[[ $out == *"in sight can commit"* || $out == *"can be deleted"* ]] && {
  echo "BUG: status takes no count for a good count"
  exit 1
}
echo OK
