#!/bin/bash
# Every node has set its log aside. By "All nodes are empty" in docs/disasters.md, the operator makes a new cluster with
# `init --for-restore`, and keeps the set-aside folders, where they are. The rest of each data folder is cleared.
# Right: the new cluster is founded. CONTROL=1 moves the set-aside folders out of the data folders.
. "$(dirname "$0")/common.sh"
cluster 7 5
stop $nodes
for n in $nodes; do
  rm "$W/$n/segment-1"
  start $n
done
sleep 8
stop $nodes
for n in $nodes; do
  ls -d "$W/$n"/set-aside-* >/dev/null || fail "nothing was set aside"
  rm "$W/$n"/segment-* "$W/$n"/store.*
  [[ -z $CONTROL ]] || mv "$W/$n"/set-aside-* "$W"
done
keep_key
rm "$W"/cluster*
must init "$W/nodes.csv" --for-restore --max-volumes 20000 --no-wait
for n in $nodes; do start $n; done
say init "$W/nodes.csv" --for-restore --servers "$W/servers.csv" --timeout 60 && {
  echo OK
  exit 0
}
[[ $out == *"founded before"* ]] || fail init
echo "BUG: a new cluster is refused as founded before, with the advice that was just followed"
exit 1
