#!/usr/bin/env bash
# A node is stopped for 11 minutes. Meanwhile five volumes are deleted. The node returns, and is drained and removed.
# Right: `drain` and `remove` exit with 0, as they do if nothing was deleted (CONTROL=1). It takes about 15 minutes.
# REBOOT=1 also drops the node's mark, as a reboot does.
LIMIT=${LIMIT:-1500}
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"

fleet 8
for n in $nodes; do start $n --no-api; done
found 3000
whole 60 || {
  echo "set-up failed"
  exit 2
}
stop n8
[[ ${REBOOT:-} ]] && drop_marks n8
whole 20 >/dev/null
if [[ -z ${CONTROL:-} ]]; then
  for v in 1 2 3 4 5; do t delete v$v || {
    echo "set-up failed"
    exit 2
  }; done
fi
sleep 640 # The other members keep a deleted cell's rows for 10 minutes.
start n8 --no-api
sleep 30
whole 30
echo "status after the return: $?"
cat "$W/status"
t drain n8
drained=$?
echo "drain: exit $drained"
t status
t remove n8
removed=$?
echo "remove: exit $removed"
((drained == 0 && removed == 0))
