#!/usr/bin/env bash
# n9 is drained and removed while n1, a seed, is cut off. Then the operator reaches n1 again, but the other nodes do not yet.
# Then `undrain n9` is run, up to 30 times (COMMAND=drain: the drain is repeated instead).
# Right: each is refused, and n9 stays removed.
# CONTROL=1: n1 is not cut off.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
must() { t "$@" >"$W/out" 2>&1 || {
  echo "set-up failed: $* $(cat "$W/out")"
  exit 2
}; }
fleet 10
for n in $nodes; do start $n --no-api; done
found 5
must drain n9
[[ ${CONTROL:-} ]] || sever $n1 '{ 127.0.0.1, 127.0.1.2-127.0.1.10 }'
for i in 1 2 3 4 5; do t remove n9 && break; done
stop n9
[[ ${CONTROL:-} ]] || sever $n1 127.0.1.2-127.0.1.10
for i in {1..30}; do
  if [[ ${COMMAND:-} == drain ]]; then t drain n9 --no-wait; else t undrain n9; fi >"$W/out" 2>&1 && {
    echo "try $i: $(cat "$W/out")"
    break
  }
done
sever
sleep 8
t status >"$W/status" 2>&1
head -3 "$W/status"
grep '^n9 ' "$W/status" || {
  echo "n9 stays removed"
  exit 0
}
t bar s3
echo "bar: exit $?"
rm -r "$W/n9"
start n9 --no-api
sleep 12
kill -0 "${pid[n9]}" 2>/dev/null && echo "a new node runs under the removed name:"
tail -2 "$W/n9.log"
t status 2>&1 | grep '^n9 \|HEALTHY\|^Healthy'
exit 1
