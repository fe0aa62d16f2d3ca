#!/usr/bin/env bash
# Repair is stopped, and four of seven nodes come back under the label of one machine.
# Right: `status` exits with 5.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster
t repair stop >/dev/null
stop n2 n3 n4
sed -i 's/,m[234],/,m1,/' "$W/nodes.csv"
for n in n2 n3 n4; do start $n; done
sleep 20
t status >"$W/status" 2>&1
code=$?
grep 'one machine' "$W/status" || broken "$(cat "$W/status")"
((code == 5)) || bug "status exited with $code"
