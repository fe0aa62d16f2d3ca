#!/bin/bash
# Four machines are reinstalled, and their nodes start before their data disks are mounted. `status` says LOST.
# The operator does what the documents say: "If those disks were only unmounted, mounting them brings the cell back."
# Right: the volumes come back with their confirmed writes, at the latest once the four nodes are restarted.
# CONTROL=1 stops the nodes before it mounts the disks. Needs root, for loop devices.
. "$(dirname "$0")/common.sh"
four="n1 n2 n3 n4"
run() {
  local n
  for n; do
    install -d -m 700 "$W/disk-$n/$n"
    start $n "$W/disk-$n/$n"
  done
}
fleet 7
for n in $four; do disk ext4 520 "$W/disk-$n"; done
run $nodes
found 50
whole 60 || fail "not whole"
must promote v1 --server s2 --epoch 1
must put v1 --server s2 --epoch 2 k confirmed-value
stop $four
drop_marks $four
for n in $four; do umount "$W/disk-$n" || fail umount; done
rm -r "$W/home/.local" # The system disks are new.
run $four
end=$((SECONDS + 60))
until t status 2>&1 | grep -q LOST; do
  ((SECONDS < end)) || fail "no LOST"
  sleep 1
done
ONLY='HEALTHY|LOST' say status

echo "The true disks are mounted."
[[ -z $CONTROL ]] || stop $four
for n in $four; do mount -o loop "$W/disk-$n.img" "$W/disk-$n" || fail mount; done
[[ -z $CONTROL ]] || run $four
if ! whole 15; then
  grep -h -E 'WARN|ERROR|takes writes' "$W/n1.log" | sed "s#$W/##g; s/^/    n1: /" | cut -c1-230 | tail -4
  echo "The four nodes are restarted on them."
  stop $four
  run $four
  whole 15
fi
ONLY='HEALTHY|Healthy|LOST' say status
say get v1 k
[[ $rc == 0 && $out == *confirmed-value* ]] && {
  echo "OK: the volumes are back"
  exit 0
}
echo "BUG: the running nodes have spoiled their true disks, and the volumes stay lost"
exit 1
