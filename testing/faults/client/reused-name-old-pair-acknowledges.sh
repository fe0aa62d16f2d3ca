#!/usr/bin/env bash
# Supervisors with QEMU. v1 on s1 and s2 is deleted, and the name is used again for a volume on s3 and s4. 10 s later a new
# host writes to it. The same is done with v2 while s1 and s2 are cut off from the nodes, so that they still serve the deleted
# volume. Then s1 and s2, which Tidepool says hold nothing, are stopped.
# Right: each new volume reads as zeros at first, and the acknowledged write reads back.
# CONTROL=1 stops s1 and s2 before the new hosts start.
LIMIT=300
. "$(dirname "$0")/../lifecycle/common.sh"
. "$(dirname "$0")/supervised.sh"
cluster 4
serve s1 s2
for v in v1 v2; do
  volume $v s1 s2
  connect $v
  io $v 'write -P 0x11 64k 4k' || broken write
  within 60 paired $v || broken "no pair"
done
t cordon server:s1 >/dev/null && t cordon server:s2 >/dev/null || broken cordon # So that a false alarm gives them no new copy.
serve s3 s4
declare -A fresh
reuse() {
  t delete "$1" >/dev/null || broken delete
  volume "$1" s3 s4
  sleep 10
  ! $control || [[ ! -v pid[s1] ]] || crash s1 s2
  connect "$1"
  fresh[$1]=$(byte "$1" 64k)
  io "$1" 'write -P 0x22 128k 4k' || broken write
  ! is "$1" 's[12]' || broken "s1 or s2 has become a copy"
}
crash connect-v1
reuse v1
strand v2
cut_off '{ 127.0.2.1, 127.0.2.2 }' $all_nodes
reuse v2
$control || [[ $(stranded byte v2 64k) == 11 ]] || broken "the old pair no longer serves the deleted v2"
$control || crash s1 s2
bad=0
for v in v1 v2; do
  later=$(byte $v 128k)
  say "$v is $(record $v); it read ${fresh[$v]} where the deleted one had 11; the acknowledged 22 reads back as $later"
  [[ ${fresh[$v]} == 11 ]] && exit 1
  [[ ${fresh[$v]} != nothing && $later != nothing ]] || broken read
  [[ ${fresh[$v]} == 00 && $later == 22 ]] || bad=1
done
exit $bad
