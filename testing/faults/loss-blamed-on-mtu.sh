#!/usr/bin/env bash
# Half of all datagrams are dropped as they are sent, whatever their size, as when a connection-tracking table is full.
# Right: no log and no command blames the path's MTU.
LIMIT=${LIMIT:-98}
. "$(dirname "$0")/lib.sh"

fleet 7
for n in $nodes; do start $n --no-api; done
found 1
nft 'add table inet loss; add chain inet loss out { type filter hook output priority 0; }; add rule inet loss out meta l4proto udp numgen random mod 2 0 drop' || exit 2
until ((SECONDS > 80)) || grep -qs 'drops large datagrams' "$W"/*.log; do timeout 12 ./tidepool status >>"$W/status.log" 2>&1; done
! grep -H -m1 'drops large datagrams' "$W"/*.log | sed "s|$W/||" | grep .
