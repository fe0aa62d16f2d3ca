#!/usr/bin/env bash
# Eight nodes, two to a machine, with the standing vouch on. All lose power, and two machines return: n1 to n4.
# Right: every cell that has all four as members commits with no operator.
# CONTROL=1 labels each node with a machine of its own.
LIMIT=240
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"

nodes=$(seq -f n%g 8) per=$((${CONTROL:-0} ? 1 : 2))
{
  echo node,zone,rack,machine,address
  for i in $(seq 0 7); do echo "n$((i + 1)),z,r$((i / 2 % 3)),m$((i / per)),127.0.1.$((i + 1)):7400"; done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,z,r0 s2,z,r1 s3,z,r2 >"$W/servers.csv"
t init "$W/nodes.csv" --max-volumes 20000 --no-wait >/dev/null 2>&1
for n in $nodes; do start $n; done
found 20
whole 60 && t vouch --standing on || {
  echo "set-up failed"
  exit 2
}
sleep 8
for v in $(seq -f v%g 20) none; do (($(t explain "$v" | grep -cE '^ *n[1-4] ') == 4)) && break; done
[[ $v != none ]] || {
  echo "set-up failed"
  exit 2
}

crash $nodes
drop_marks $nodes
for n in n1 n2 n3 n4; do start $n; done
sleep 60
t status >"$W/status" 2>&1
grep -E '^ *n[1-4] |have no quorum|can lose 0|tidepool vouch' "$W/status"
t vouch --standing show
! grep -q 'tidepool vouch n' "$W/status" && grep -qE '^ *[1-9][0-9]* +can lose 0' "$W/status"
