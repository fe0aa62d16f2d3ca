#!/usr/bin/env bash
# No node is ever down. While five volumes are deleted, the client's datagrams to n8 are lost. Eleven minutes later n8 is drained.
# Right: `drain` and `remove` exit with 0, as they do if no datagram was lost (CONTROL=1). It takes about 14 minutes.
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
[[ ${CONTROL:-} ]] || sever $client 127.0.1.8
for v in 1 2 3 4 5; do t delete v$v || {
  echo "set-up failed"
  exit 2
}; done
sever
sleep 640 # The other members keep a deleted cell's rows for 10 minutes.
whole 30
echo "status: $?"
t drain n8
drained=$?
echo "drain: exit $drained"
t status
t remove n8
removed=$?
echo "remove: exit $removed"
((drained == 0 && removed == 0))
