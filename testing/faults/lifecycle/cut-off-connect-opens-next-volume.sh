#!/usr/bin/env bash
# A host runs `connect` for a volume that it has not opened yet. While that host is cut off from the nodes, the volume is
# deleted, and the name's next volume gets data from another host. The first host's guest starts, and the cut ends.
# Right: "delete ends connect", and a host reaches only the volume that it connected to, so the new volume keeps its data.
# CONTROL=1: the first host had opened its volume before the cut.
source "$(dirname "$0")/common.sh"
cluster 2
agent s1 s2
volume v s1 s2
connect v
old=${port[v]}
pid[old]=${pid["connect-v"]}
if [[ ${CONTROL:-} ]]; then io v 'read 0 4k' || broken open; fi
sleep 2
udp=$(ss -Hunap | grep "pid=${pid[old]}," | awk '{ sub(/.*:/, "", $4); print $4 }' | paste -sd,)
nft "table inet cut { chain in { type filter hook input priority 0; udp dport { $udp } drop; udp sport { $udp } drop; }; }" || broken nft
t delete v >/dev/null || broken delete
volume v s1 s2
port[v]=10900
connect v
io v 'write -P 0x11 0 4k' || broken "the new volume"
port[v]=$old
WAIT=15 io v 'write -P 0x22 0 4k' &
guest=$!
sleep 1
nft flush ruleset
wait $guest
say "the first host's write ended with $?"
port[v]=10900
got=$(byte v 0)
say "the new volume: $(record v); its host wrote 11, and reads $got"
[[ $got == 11 ]] && exit 0
[[ $got == nothing ]] && broken "no answer"
say "BUG: the deleted volume's connect wrote into the new volume"
exit 1
