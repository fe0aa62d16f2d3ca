#!/usr/bin/env bash
# Five of nine nodes have slow disks for a while, as when their shared storage is busy. Every volume still commits. The operator
# does what `status` advises for the nodes that it names. Right: no volume is lost, or the advice warns to go one at a time.
# CONTROL=1 makes only one disk slow.
LIMIT=${LIMIT:-300}
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../disks.sh"
gcc -shared -fPIC -o "$W/slow.so" "$(dirname "$0")/../pace/slow.c" -ldl || exit 2
fleet 9
for n in $nodes; do WRAP="env LD_PRELOAD=$W/slow.so SLOW_DISK=$W/slow-$n" start "$n"; done
found 50
whole 60 || exit 2
slow="n1 n2 n3 n4 n5"
[[ ${CONTROL:-} ]] && slow=n1
for n in $slow; do touch "$W/slow-$n"; done
for i in {1..20}; do
  sleep 4
  t status >"$W/advice"
  grep -q "failing: ${slow// /, }" "$W/advice" && break
done
t promote v1 --server s2 --epoch 1 || {
  echo "set-up failed"
  exit 2
}
grep -v ' up  ' "$W/advice"
grep -q "failing: ${slow// /, }" "$W/advice" || {
  echo "set-up failed"
  exit 2
}
grep -q 'empty folder' "$W/advice" && ! grep -Eqi 'one (node )?at a time|what-if' "$W/advice" || exit 0
crash $slow
for n in $slow; do
  rm -r "$W/$n" $(grep -la "$W/$n\$" /dev/shm/tidepool-*/*.mark)
  start "$n"
done
whole 40 && exit 0
grep -v ' up  ' "$W/status"
grep -q LOST "$W/status" && exit 1 || exit 2
