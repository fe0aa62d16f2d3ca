#!/usr/bin/env bash
# n1's folder is moved to a new disk with a reboot. Its witnesses confirm it, repair renews its seats, and status is whole.
# Later all seven lose power, and four return on the disks that they went down with.
# Right: the vouch command that status prints exits with 0, and frees the cells.
# CONTROL=1 reboots n1 without moving its folder.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"

fleet 7
for n in $nodes; do start $n; done
found 20
whole 60 || {
  echo "set-up failed"
  exit 2
}
sleep 8
stop n1
drop_marks n1
sleep 1
[[ -n ${CONTROL:-} ]] || {
  mv "$W/n1" "$W/n1.old"
  cp -a "$W/n1.old" "$W/n1"
  rm -r "$W/n1.old"
}
start n1
sleep 15
whole 90 || {
  echo "set-up failed"
  exit 2
}
grep 'copied\|its seats' "$W/n1.log" | cut -d' ' -f3-
sleep 3

crash $nodes
drop_marks $nodes
for n in n1 n2 n3 n4; do start $n; done
end=$((SECONDS + 120))
until
  t status >"$W/status" 2>&1
  command=$(grep -o 'tidepool vouch n1 n2 n3 n4$' "$W/status")
do
  ((SECONDS < end)) || {
    cat "$W/status"
    echo "set-up failed"
    exit 2
  }
  sleep 2
done
grep '^ *n1 ' "$W/status"
echo "status says to run: $command"
./$command
vouched=$?
echo "it exits with $vouched"
answer=$(insist 20 promote v1 --server s2 --epoch 1)
echo "promote: $answer"
((vouched == 0)) && [[ $answer == ok:* ]]
