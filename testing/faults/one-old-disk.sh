#!/usr/bin/env bash
# n1 is stopped for a disk snapshot. It then grants a promote with n2 to n4, while n5 to n7 are down. Later its disk is
# rolled back, and it returns with n5 to n7, while n2 to n4 are down. The other six disks are never touched.
# Right: epoch 2 has one primary. The second promote may wait, and is refused once a fifth member is back.
. "$(dirname "$0")/lib.sh"
. "$(dirname "$0")/disks.sh"

fleet 7
for n in $nodes; do start $n; done
found 20
whole 30
sleep 8 # witnesses begin at protocol level 2
stop n1
snapshot n1
stop n5 n6 n7
start n1
first=$(insist 30 promote v1 --server s2 --epoch 1)
echo "n1 to n4, s2: $first"
[[ $first == ok:* ]] || {
  echo "set-up failed"
  exit 2
}

stop n1 n2 n3 n4
roll_back n1
drop_marks n1
: >"$W/n1.log"
for n in n1 n5 n6 n7; do start $n; done
second=$(insist 25 promote v1 --server s1 --epoch 1)
echo "n1 on its old disk and n5 to n7, s1: $second"
grep -h 'copied, restored\|finds that' "$W/n1.log" | tail -1
[[ $second != ok:* ]] || {
  echo "primaries granted epoch 2: 2"
  exit 1
}

start n2
third=$(insist 40 promote v1 --server s1 --epoch 1)
echo "with n2 back, s1: $third"
[[ $third == 'refused: epoch 2, primary s2'* ]]
