#!/usr/bin/env bash
# Shows, on seven real nodes, harms that the nodes cannot tell from a correct history. It judges nothing, and is in no list.
LIMIT=400
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"

cluster
t create v2 s1 s2 >/dev/null
t backup "$W/b.tpb" >/dev/null
echo "A server that never had a block, or has lost them: $(t promote v2 --server s2 --epoch 1)"

t delete v2 >/dev/null
t restore "$W/b.tpb" --trust-records >/dev/null
echo "A deleted volume, after a restore: $(t read v2)"

stop $nodes
for n in $nodes; do snapshot "$n"; done
start_all
echo "Before all nodes go back to their images: $(insist 30 promote v1 --server s1 --epoch 1)"
crash $nodes
for n in $nodes; do rm -r "${W:?}/$n" && mv "$W/$n.image" "$W/$n"; done
rm -r /dev/shm/tidepool-*
start_all
sleep 10
t status | grep -o 'tidepool vouch[^`]*' | head -1
t vouch --moved $nodes >/dev/null 2>&1
echo "And after that, with a false vouch: $(insist 30 promote v1 --server s2 --epoch 1)"

crash $nodes
rm -r "$W"/n? "$W"/cluster* /dev/shm/tidepool-*
cluster
echo "A new cluster with the same names: $(t promote v1 --server s1 --epoch 1)"

crash n1 n2 n3 n4
rm -r "$W"/n[1-4]
for n in n1 n2 n3 n4; do start $n; done
sleep 10
echo "Four disks at once: $(t read v1 2>&1)"
