#!/bin/bash
# All data folders are restored from files with no reboot, so each node sets its files aside and starts empty, as the
# runbook says. Commands then ask "has `init` finished?", and the operator runs `init`, which is "safe to run again".
# Right: `init` refuses, or at least no command calls v1 absent and `status` does not tell to delete its only data.
# CONTROL=1 leaves the second `init` out.
. "$(dirname "$0")/common.sh"
cluster 7 50
must promote v1 --server s2 --epoch 1
for n in $nodes; do
  kill -STOP ${pid[$n]}
  cp -a "$W/$n" "$W/$n.files"
  kill -CONT ${pid[$n]}
done
sleep 3
stop $nodes
for n in $nodes; do
  rm -r "$W/$n"
  cp -a "$W/$n.files" "$W/$n"
  start $n
done
sleep 4
say recover catalog
ls -d "$W"/n1/set-aside-* >/dev/null || fail "nothing was set aside"
[[ -n $CONTROL ]] || say init "$W/nodes.csv" --servers "$W/servers.csv" --timeout 30
bad=0
ONLY='error|HEALTHY|Healthy|for . volumes|set-aside|deleted' say status
[[ $out == *"can be deleted"* ]] && bad=1
say read v1
[[ $out == *no-such-volume* ]] && bad=1
((bad)) || {
  echo OK
  exit 0
}
say create --csv "$W/volumes.csv"
say promote v1 --server s1 --epoch 1
echo "BUG: init has founded an empty cluster under the old one's id and keys"
exit 1
