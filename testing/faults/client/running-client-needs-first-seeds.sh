#!/usr/bin/env bash
# A Java client on the cluster file stays open while the nodes are replaced by the runbook: add 7, drain and remove the
# first 7, and `tidepool seeds`, which rewrites the client's own file. It goes on reading throughout.
# Right: it can still create a volume and bar a server. CONTROL=1 keeps one of the first nodes.
LIMIT=${LIMIT:-300}
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/OldSeeds.java"
fleet 7
for n in $nodes; do start "$n"; done
found 1
whole 60 || broken whole
"${JAVA[@]}" OldSeeds "$W/cluster" "$W" >"$W/out" 2>"$W/err" &
pid[client]=$!
await 30 test -e "$W/open" || broken client
for i in $(seq 8 14); do echo "n$i,z,r$((i % 3)),m$i,127.0.1.$i:7400" >>"$W/nodes.csv"; done
for i in $(seq 8 14); do start "n$i"; done
joined() { t status >"$W/status" 2>&1 && grep -q '\b14\b' "$W/status"; }
await 90 joined || broken "the new nodes have not joined"
old=$(seq -f n%g "$($control && echo 2 || echo 1)" 7)
t drain $old >/dev/null 2>&1 || broken drain
t seeds >/dev/null 2>&1
t remove $old >/dev/null 2>&1 || broken remove
stop $old
t seeds >/dev/null 2>&1 || broken seeds
whole 60 || broken whole
touch "$W/replaced"
wait "${pid[client]}"
right=$?
cat "$W/out"
grep -q '^read: Ok' "$W/out" || broken "the client has lost the cluster"
echo "a new process: $(t create fresh s1 s2 2>&1)"
exit $right
