#!/bin/bash
# Four machines are rebooted one at a time with a mistyped data path. Each refills, and `status` is healthy after each.
# The operator notices, and follows docs/storage.md: "If nodes did start on the wrong folders, stop them and start them on
# the right ones." Right: the nodes refuse those outdated folders, or the volumes go on answering.
# CONTROL=1 takes the nodes back one at a time.
. "$(dirname "$0")/common.sh"
cluster 7 50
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
if [[ -n $CONTROL ]]; then
  for n in $four; do
    stop $n
    start $n
    sleep 3
    whole 40 || fail "not whole again"
  done
else
  stop $four
  for n in $four; do start $n; done
  sleep 5
fi
kill -0 ${pid[n1]} 2>/dev/null || {
  echo "OK: the outdated folder was refused"
  exit 0
}
whole 20
grep 'read ' "$W/n1.log" | tail -1 | sed "s#$W/##g; s/^/    n1: /"
ONLY='HEALTHY|Healthy|LOST|Only a' say status
say read v1 && [[ $out == *"epoch 2"* ]] && {
  echo OK
  exit 0
}
echo "BUG: the advice has taken four disks from every cell"
exit 1
