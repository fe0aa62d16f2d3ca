#!/usr/bin/env bash
# Supervisors with QEMU. s1 dies, and s2 takes over and attaches s3. Then s2 loses its disk, and the operator bars it
# (exit 0) before it runs again, so s3 is primary. s1 and s2 start again while their rack reaches only the hosts.
# One host has not heard from the nodes since s1 was primary, and so goes to s1. The other is new.
# Right: s1 was deposed three epochs ago, so it serves no read and acknowledges no write, in the cut or once it reaches the nodes.
# CONTROL=1 does all the same, but s2 keeps its disk.
LIMIT=300
. "$(dirname "$0")/../lifecycle/common.sh"
. "$(dirname "$0")/supervised.sh"
cluster 3
serve s1 s2
volume v1 s1 s2
connect v1
io v1 'write -P 0x11 64k 4k' || broken write
believes() { saved s1 v1 '.record | .primary == "s1" and .secondary == "s2"' >/dev/null; }
within 60 believes || broken "no pair: $(record v1)"
strand v1
[[ $(stranded byte v1 64k) == 11 ]] || broken "the host that is cut off does not reach s1"
crash s1
serve s3
connect v1
within 60 is v1 'primary s2, secondary s3' || broken "no failover"
io v1 'write -P 0x22 64k 4k' || broken write
crash s2 connect-v1
sleep 1
$control || rm -r "$W/s2"
t bar s2 || broken bar
say "$(record v1); s1 believes: $(saved s1 v1 '.record | tojson')"
believes && is v1 'primary s3' || broken "s1 is no deposed primary"
rack='{ 127.0.2.1, 127.0.2.2 }' rest="{ $all_nodes, 127.0.2.3 }"
drop "ip saddr $rack ip daddr $rest" rack
drop "ip saddr $rest ip daddr $rack" rack
serve s2
sleep 3
serve s1
sleep 5
bad=0
# old_host WHEN
old_host() {
  local got wrote=no
  got=$(WAIT=6 stranded byte v1 64k)
  WAIT=6 stranded io v1 'write -P 0x44 192k 4k' && wrote=an
  say "$1, the host that goes to s1 read $got, and got $wrote answer to a write"
  [[ $got == nothing && $wrote == no ]] || bad=1
}
old_host "in the cut"
connect v1
stale=$(byte v1 64k)
io v1 'write -P 0x33 128k 4k' || broken write
kill -0 "${pid[s1]}" && kill -0 "${pid[s2]}" && kill -0 "${pid[stranded]}" && believes || broken "s1 and s2 did not run in the cut"
heal rack
old_host "after the cut"
later=$(byte v1 128k)
say "the last write was 22, and the new host read $stale; its write of 33 was acknowledged, and after the cut reads $later; $(record v1)"
((bad)) && exit 1
[[ $stale != nothing && $later != nothing ]] || broken read
[[ $stale == 22 && $later == 33 ]]
