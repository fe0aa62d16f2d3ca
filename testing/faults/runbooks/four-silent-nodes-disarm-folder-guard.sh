#!/bin/bash
# As back-to-right-folders-loses-cells, in a cluster that also has four drained and stopped nodes.
# Right: the nodes refuse their outdated folders, or the volumes go on answering. CONTROL=1 removes the drained nodes.
LIMIT=330
. "$(dirname "$0")/common.sh"
cluster 11 50
must drain n8 n9 n10 n11
[[ -n $CONTROL ]] || stop n8 n9 n10 n11
[[ -z $CONTROL ]] || { must remove n8 n9 n10 n11 && stop n8 n9 n10 n11; }
# seated: every cell has its seven members. `status` itself exits with 5 while any node is silent.
whole() {
  local end=$((SECONDS + $1))
  until t what-if --keep-slack node:n5 node:n6 >/dev/null 2>&1; do
    ((SECONDS < end)) || return 1
    sleep 1
  done
}
four="n1 n2 n3 n4"
for n in $four; do
  stop $n
  drop_marks $n
  grep -laP "/$n\x00" "$W"/home/.local/state/tidepool/*.run | xargs -r rm # The system disk is new.
  start $n "$W/wrong/$n"
  sleep 4
  kill -0 ${pid[$n]} 2>/dev/null || fail "the wrong folder was refused"
  whole 40 || fail "not whole"
done
must promote v1 --server s2 --epoch 1
sleep 30
SHOW=1 say status
stop $four
for n in $four; do start $n; done
sleep 12
kill -0 ${pid[n1]} 2>/dev/null || {
  echo "OK: the outdated folder was refused"
  exit 0
}
grep 'read ' "$W/n1.log" | tail -1 | sed "s#$W/##g; s/^/    n1: /"
ONLY='HEALTHY|Healthy|LOST|Only a' say status
say read v1 && [[ $out == *"epoch 2"* ]] && {
  echo OK
  exit 0
}
echo "BUG: the outdated folders were taken, and every cell has lost four disks"
exit 1
