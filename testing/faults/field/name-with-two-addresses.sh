#!/usr/bin/env bash
# A healthy cluster with host names. Each machine's second network card is then registered under its name as well, and the
# name server rotates the two addresses. Nothing is cut, and every node still answers at the address that was in use.
# Right: promotes go on being granted, and `status` exits 0.
# A node listens on the one address that its name gave at its start. On loopback it would take the wildcard instead, so
# --bind stands in for that choice here. CONTROL=1 leaves the second address out.
LIMIT=300
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../disks.sh"
source "$(dirname "$0")/dns.sh"
echo one >"$W/dns"
fleet 9 nN.z.test:7400
for i in $(seq 9); do start "n$i" --bind "127.0.2.$i:7400"; done
found 100
start_agent s2
for i in $(seq 100); do ask "/v1/read?volume=v$i" >/dev/null; done
whole 60 || exit 2
[[ ${CONTROL:-} == 1 ]] || echo two >"$W/dns"
sleep 45 # Java keeps an answer for 30 s.
python3 "$here/calls.py" "$W/agent/agent.sock" 50 0 read 1 100
code=$?
t status >"$W/status" 2>&1 || code=1
cut -c1-220 "$W/status"
echo "n1's log:"
tail -n 12 "$W/n1.log" | cut -c1-220
exit $code
