#!/usr/bin/env bash
# One node's link loses 40% of its datagrams each way, for a minute.
# Right: `status` or some node's log points at it, or it gives up its seats. Needs nft.
# CONTROL=1 makes the loss total, which shows that this script sees a node that is named.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/common.sh"
layout z:r1:3 z:r2:3 z:r3:3
boot
volumes v 500 s-r1 s-r2
whole 30 || bad_setup "not whole"
[[ ${CONTROL:-} == 1 ]] && lose= || lose='numgen random mod 100 < 40'
nft "table ip loss { chain in { type filter hook input priority 0;
  ip saddr 127.0.1.1 meta l4proto udp $lose counter drop; ip daddr 127.0.1.1 meta l4proto udp $lose counter drop; }; }" || exit 2
sleep 60
echo "dropped: $(nft list table ip loss | grep -o 'packets [0-9]*' | xargs)"
named=$(cat "$W"/n[2-9].log | grep -c '\bn1\b')
t status >"$W/status"
code=$?
echo "log lines that name n1: $named. Swaps: $(total repair_swaps_total). status exits with $code: $(head -n 1 "$W/status")"
((named > 0 || code != 0))
