#!/usr/bin/env bash
# The primary's rack dies, with 3 of 9 nodes. They were on the secondary's subnet, so its ARP requests go unanswered, and the
# kernel parks what is sent to them, charged to the sender's socket. The agent's machine has the stock net.core.wmem_max,
# since docs/agent.md does not raise it (played by limits.c). Six nodes are up, and every cell has a quorum.
# Right: every promote through the agent is granted within 1 s, beside 100 reads a second, and beside 20 puts of 4 kB a second.
# CONTROL=1: the same dead rack, but behind a router, so packets just vanish. WMEM=4194304 gives the agent a node's limit.
# All addresses are on loopback. The dead ones are routed to a veth pair that leads nowhere, in the private network. Needs gcc.
LIMIT=240
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../disks.sh"
here=$(dirname "$0") S=$W/agent/agent.sock
gcc -shared -fPIC -o "$W/limits.so" "$here/limits.c" -ldl || exit 2
fleet 9
for n in $nodes; do start "$n"; done
found 700
LD_PRELOAD=$W/limits.so WMEM_MAX=${WMEM:-212992} start_agent s2
sleep 5
python3 "$here/calls.py" "$S" 4 100 read 1 100 | grep -q "^promote: {.ok.: 100}" || {
  echo "set-up failed"
  exit 2
}
crash n3 n6 n9
if [[ ${CONTROL:-} != 1 ]]; then
  (
    set -e
    ip link add name wire type veth peer name nowhere
    ip link set nowhere arp off up
    ip link set wire up
    sysctl -qw net.ipv4.conf.wire.route_localnet=1
    ip rule add pref 1 from 127.0.1.0/24 lookup local # Nodes have machines, and ARP queues, of their own.
    ip rule add pref 2 lookup 100
    ip rule add pref 3 lookup local
    ip rule del pref 0
    for i in 3 6 9; do ip route add "127.0.1.$i" dev wire src 127.0.0.1 table 100; done
  ) || exit 2
fi
code=0
echo "40 promotes in 8 s, beside 100 reads a second of other volumes:"
python3 "$here/calls.py" "$S" 8 100 read 101 40 || code=1
sleep 6
echo "40 promotes in 8 s, beside 20 puts a second to other volumes:"
python3 "$here/calls.py" "$S" 8 20 put 601 40 || code=1
echo "sends refused for want of buffer: $(awk '/^Udp: [0-9]/ { print $7 }' /proc/net/snmp)"
echo "the agent's log:"
grep -v 'hardware address' "$W/agent.log" | cut -c1-200
exit $code
