#!/usr/bin/env bash
# An operator gives a zone and its racks new names in nodes.csv, and repeats `init`, which the guide calls safe to repeat.
# Each machine has two nodes, as in the guide's example. No node is restarted.
# Right: `init` refuses, or the nodes go on under either name, and a promote is granted.
# CONTROL=1 repeats `init` with the file as it was.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/common.sh"
layout east:r1:4 east:r2:4 east:r3:4
awk -F, -v OFS=, 'NR > 1 { $4 = "m" int(NR / 2) } 1' "$W/nodes.csv" >"$W/paired.csv"
mv "$W/paired.csv" "$W/nodes.csv"
boot
volumes v 200 s-r1 s-r2
whole 30 || bad_setup "not whole"
[[ ${CONTROL:-} == 1 ]] || sed -i 's/,east,r/,east-1,east-1-r/' "$W/nodes.csv"
t init "$W/nodes.csv" --timeout 20 2>&1 | tail -n 1
echo "init exits with ${PIPESTATUS[0]}"
sleep 20
running=$(alive)
echo "running 20 s later: ${running:-none}"
for n in $nodes; do [[ " $running" == *" $n "* ]] || {
  wait "${pid[$n]}"
  printf '%s exited with %s. ' "$n" $?
}; done
echo
grep -h 'both zone' "$W"/n*.log | head -n 1
t promote v1 --server s-r2 --epoch 1 && [[ $(wc -w <<<"$running") == 12 ]] || exit 1
