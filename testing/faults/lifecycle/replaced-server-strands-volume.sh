#!/usr/bin/env bash
# The machine of s1, a primary, is replaced: `add-servers` gives s1 the new machine's address, and an agent starts there
# on an empty disk. The old machine is switched off a little later. s2 runs and keeps its complete copy throughout.
# Right: "Start it. Its volumes fail over and get a new second copy", so the host goes on reading its data.
# CONTROL=1: the old machine is switched off first.
source "$(dirname "$0")/common.sh"
cluster 3
agent s1 s2 s3
volume v s1 s2
connect v
io v 'write -P 0x11 0 1M' && within 30 is v 'primary s1, secondary s2' || broken "first write"
[[ ${CONTROL:-} ]] && stop s1
sed -i 's/127.0.2.1:/127.0.2.11:/' "$W/servers.csv"
t add-servers "$W/servers.csv" || broken add-servers
AS=new DATA=$W/new agent s1
before=$(epoch v)
moved() { [[ $(epoch v) != "$before" ]]; }
within 70 moved
sleep 5
say "s1 runs at its new address: $(record v); a host reads $(WAIT=8 byte v 0)"
[[ ${CONTROL:-} ]] || stop s1
got=$(WAIT=20 byte v 0)
say "the old machine is off: $(record v); a host reads $got"
[[ $got == 11 ]] && exit 0
tail -n 1 "$W/new.log"
t claims --server s2 --data "$W/s2"
say "BUG: nobody serves the volume, though s2 has every block"
exit 1
