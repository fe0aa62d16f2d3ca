#!/usr/bin/env bash
# All seven machines go down, n5 three seconds after the others (a UPS, or the last of an orderly shutdown). n6 and n7 never
# return. n1 to n4 boot, and the processes of n1 and n2 are restarted, with their marks, before n5 boots.
# Right: five members are back, and n5's witnesses "have rebooted too", so the cells commit with no operator.
# CONTROL=1 leaves the restart of the two processes out.
LIMIT=260
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
# logged NODE COUNT PATTERN: waits until the node's log has so many such lines.
logged() {
  local end=$((SECONDS + 60))
  until (($(grep -c "$3" "$W/$1.log") >= $2)); do
    ((SECONDS < end)) || {
      echo "set-up failed"
      exit 2
    }
    sleep 0.5
  done
}

fleet 7
for n in $nodes; do start $n; done
found 20
whole 60 || {
  echo "set-up failed"
  exit 2
}
sleep 8
crash n1 n2 n3 n4 n6 n7
sleep 3
crash n5
drop_marks $nodes

for n in n1 n2 n3 n4; do start $n; done
for n in n1 n2 n3 n4; do logged $n 1 'quorum of 5$'; done
if [[ -z ${CONTROL:-} ]]; then
  stop n1 n2
  start n1
  start n2
  logged n1 2 'quorum of 5$'
  logged n2 2 'quorum of 5$'
fi
start n5
began=$SECONDS
answer=$(insist 90 promote v1 --server s2 --epoch 1)
echo "five members, after $((SECONDS - began)) s: $answer"
grep 'its seats' "$W/n5.log" | tail -1
[[ $answer == ok:* ]] || {
  t status 2>&1 | tail -20
  exit 1
}
