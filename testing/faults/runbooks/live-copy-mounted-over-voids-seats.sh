#!/bin/bash
# The folders of four running nodes are copied to new disks, which are then mounted over them. A node that exits is
# started again, as by a service manager.
# Right: the nodes refuse the old copies (docs/storage.md), or go on. CONTROL=1 mounts the disks empty. Needs root.
. "$(dirname "$0")/common.sh"
four="n1 n2 n3 n4"
fleet 7
for n in $nodes; do start $n "$W/disk-$n/$n"; done
found 20
whole 60 || fail "not whole"
for n in $four; do
  disk ext4 520 "$W/new-$n"
  mkdir "$W/new-$n/$n"
  [[ -n $CONTROL ]] || cp -a "$W/disk-$n/$n" "$W/new-$n/" 2>/dev/null
done
sleep 2
for n in $four; do mount --bind "$W/new-$n" "$W/disk-$n" || fail mount; done
sleep 4
for n in $four; do kill -0 ${pid[$n]} 2>/dev/null || start $n "$W/disk-$n/$n"; done
sleep 15
grep -E 'read |beneath' "$W/n1.log" | tail -1 | sed "s#$W/##g" | cut -c1-150
ONLY='HEALTHY|Healthy|LOST|recover' say status
[[ $out == *LOST* ]] && {
  echo "BUG: the nodes have given up their seats, though their data is beneath the mounts"
  exit 1
}
echo OK
