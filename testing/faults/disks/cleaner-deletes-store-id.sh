#!/usr/bin/env bash
# A cleaner deletes files that were neither read nor written for a year, from the folders of seven running nodes that are
# one minute old. Then a promote is confirmed, and the nodes are restarted cleanly.
# Right: no file of a new, busy folder is that old; or else the nodes mend the loss, or confirm nothing and say so.
# What was confirmed is still there after the restart. CONTROL=1 leaves the cleaner out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"

fleet 7
for n in $nodes; do start $n; done
found 20
whole 60 || {
  echo "set-up failed"
  exit 2
}
[[ -n ${CONTROL:-} ]] || for n in $nodes; do find "$W/$n" -type f -atime +365 -mtime +365 -print -delete; done
sleep 15
t status >"$W/status" 2>&1
echo "status 15 s later exits with $?"
grep -h -i 'WARN\|ERROR' "$W"/n?.log | grep -v rmem_max
granted=$(t promote v1 --server s2 --epoch 1 2>&1)
echo "promote: $granted"
[[ $granted == ok:* ]] || {
  grep -qi 'disk' "$W/status"
  exit
}

stop $nodes
for n in $nodes; do start $n; done
answer=$(insist 40 read v1)
echo "read v1 after a clean restart: $answer"
for n in $nodes; do grep " read $W/$n:" "$W/$n.log" | tail -1 | cut -d' ' -f3-; done
[[ $answer == *'epoch 2, primary s2'* ]]
