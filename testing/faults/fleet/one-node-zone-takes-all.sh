#!/usr/bin/env bash
# A cluster of two zones gets one more node, whose zone is mistyped ("A" for "a"). The first node of a real third zone is the same.
# Right: it gets no more than half again the seats of the next busiest node, or `status` points it out.
# CONTROL=1 spells the zone right.
LIMIT=300
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/common.sh"
layout a:a1:2 a:a2:2 a:a3:2 a:a4:2 b:b1:2 b:b2:2 b:b3:2 b:b4:2
boot
for i in 1 2 3 4; do volumes "v$i-" 500 "s-a$i" "s-b$i"; done
whole 60 || bad_setup "not whole"
row 17 "$([[ ${CONTROL:-} == 1 ]] && echo a || echo A)" a5 >>"$W/nodes.csv"
start n17
sleep 75
whole 60
echo "status exits with $?: $(head -n 1 "$W/status")"
most=0
for n in $nodes; do
  seats=$(metric "$n" replicas)
  ((seats > most)) && most=$seats
done
newcomer=$(metric n17 replicas)
echo "of 2,064 cells, n17 has a seat in $newcomer, and the next busiest node in $most"
cat "$W/status"
((2 * newcomer <= 3 * most)) || grep -q 'zone A' "$W/status"
