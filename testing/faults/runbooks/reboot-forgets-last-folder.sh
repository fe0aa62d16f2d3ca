#!/bin/bash
# A node's data path is mistyped in its service, and the machine reboots. The last folder is mounted, and holds its data.
# Right: the node refuses the empty folder. CONTROL=1 restarts the node with no reboot.
. "$(dirname "$0")/common.sh"
cluster 7 20
stop n1
[[ -n $CONTROL ]] || drop_marks n1
start n1 "$W/nl"
sleep 8
grep -E 'read |error' "$W/n1.log" | tail -1 | sed "s#$W/##g" | cut -c1-200
kill -0 ${pid[n1]} 2>/dev/null || {
  echo "OK: refused"
  exit 0
}
whole 20
SHOW=1 say status
echo "BUG: the node runs on an empty folder, and its real one is now an old disk"
exit 1
