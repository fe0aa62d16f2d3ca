#!/usr/bin/env bash
# n1 is reinstalled on an empty disk, and cannot reach the other nodes yet. The operator's host reaches all.
# Right: `what-if` for three more nodes exits 5, as they would leave 3 members that have any data.
# CONTROL=1: n1 reaches the others (with repair stopped, so that its seats stay void).
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 20
[[ $CONTROL ]] && must repair stop
crash n1
rm -r "$W/n1"
drop_marks n1
[[ $CONTROL ]] || sever $n1 $others
start n1
sleep 20
SHOW=30 say status
SHOW=30 say what-if node:n2 node:n3 node:n4 || exit 0
stop n2 n3 n4
say promote v1 --server s2 --epoch 1 && exit 0
exit 1
