#!/bin/bash
# Zone b is destroyed, and zone a loses power at the same moment and comes back on its own disks. The operator follows
# "Cells have lost their majority for good".
# Right: once b's nodes are removed, `recover catalog` and `recover volumes` bring the volumes back.
# CONTROL=1 only restarts a's processes, with no reboot.
# shellcheck disable=SC1091,SC2154
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
row() { echo "n$1,$2,$2$(($1 % 3)),m$1,127.0.1.$1:7400"; }
{
  echo node,zone,rack,machine,address
  for i in 1 2 3; do row $i a; done
  for i in 4 5 6 7; do row $i b; done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,a,a0 s2,a,a1 >"$W/servers.csv"
quiet init "$W/nodes.csv" --max-volumes 20000 --no-wait
for n in n{1..7}; do start "$n"; done
found 20
whole 40 || fail "not whole"
quiet put v1 k kept --server s1 --epoch 1
sleep 3
crash n{1..7}
[[ ${CONTROL:-} ]] || drop_marks n1 n2 n3
for i in 8 9 10 11; do row $i a; done >>"$W/nodes.csv"
for n in n{1..3} n{8..11}; do start "$n"; done
for ((i = 0; i < 30; i++)); do
  t status >"$W/status" 2>&1
  grep -q '7 of 11 nodes' "$W/status" && break
  sleep 1
done
((i < 30)) || fail "the new nodes did not join"
again 40 remove --lost --accept-loss n4 n5 n6 n7
must seeds
end=$((SECONDS + ${WAIT:-75}))
until t recover catalog --accept-loss --keep-all >"$W/out" 2>&1; do
  if ((SECONDS > end)); then
    t status
    cat "$W/out"
    grep -q 'may yet prove their disks' "$W/out" || fail "recover catalog failed for another reason"
    echo "BUG: every node of the cluster runs, and recover still waits for removed ones"
    exit 1
  fi
  sleep 3
done
again 30 recover volumes --trust-records
must get v1 k
[[ $out == *kept* ]] || {
  echo "BUG: the key is gone"
  exit 1
}
echo ok
