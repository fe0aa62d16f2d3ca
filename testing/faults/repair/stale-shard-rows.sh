#!/usr/bin/env bash
# A cluster moves to new machines, by the runbook: add n8-n17, drain n1-n6, remove them, `seeds`. The seventh old node is
# down meanwhile, so repair replaces it. Then it is started again, on its own disk.
# Right: it rejoins unaided, `status` exits with 0, and it can be drained and removed.
# CONTROL=1 keeps n7 running throughout.
LIMIT=${LIMIT:-900}
. "$(dirname "$0")/../lib.sh"
must() { "$@" || {
  echo "set-up failed: $*"
  exit 2
}; }

fleet 7
for n in $nodes; do start $n --no-api; done
found 100
must whole 60
[[ ${CONTROL:-} ]] || stop n7
for i in $(seq 8 17); do
  echo "n$i,z,r$((i % 3)),m$i,127.0.1.$i:7400" >>"$W/nodes.csv"
  start n$i --no-api
done
for i in $(seq 8 17); do until grep -q "listens on" "$W/n$i.log"; do sleep 0.5; done; done
sleep 10
must t drain n1 n2 n3 n4 n5 n6
must t seeds
must t remove n1 n2 n3 n4 n5 n6
must t seeds
stop n1 n2 n3 n4 n5 n6
echo "before n7 returns:"
t status | grep -v '^ *n[0-9]'
[[ ${CONTROL:-} ]] || start n7 --no-api
sleep 30
whole 120
healthy=$?
echo "after it has returned:"
cat "$W/status"
t list --server s1 >/dev/null
echo "list --server s1: exit $?"
t what-if node:n8
echo "what-if: exit $?"
t drain n7
drained=$?
echo "drain: exit $drained"
t remove n7
removed=$?
echo "remove: exit $removed"
((healthy == 0 && drained == 0 && removed == 0))
