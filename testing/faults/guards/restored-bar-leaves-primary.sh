#!/bin/bash
# s1 loses its disk and is barred, and a backup is taken. The nodes' folders are then restored from files that are older than the
# bar. The operator recovers the cells, and runs `restore` for the volumes that are missing.
# Right: once `restore` has exited with 0 and `servers` shows the bar, s1 is granted nothing. CONTROL=1 gives `recover` the backup too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
cluster 7 1
stop $nodes
for n in $nodes; do
  snapshot "$n"
  start "$n"
done
whole 60 || broken restart
t create later s2 s3 >/dev/null && t bar s1 && t backup "$W/b.tpb" >/dev/null || broken "bar and backup"
stop $nodes
drop_marks $nodes
for n in $nodes; do
  rm -r "$W/$n"
  cp -r "$W/$n.image" "$W/$n"
  start "$n"
done
recovered() { t recover catalog --accept-loss >"$W/out" 2>&1; }
sleep 8
await 50 recovered || broken "recover catalog: $(cat "$W/out")"
with=()
[[ ${CONTROL:-} == 1 ]] && with=(--backup "$W/b.tpb")
t recover volumes --trust-records "${with[@]}" | tail -3
t restore "$W/b.tpb" --trust-records | tail -n +3
((PIPESTATUS[0] == 0)) || {
  echo "restore says that it is not done"
  exit 0
}
t servers | grep 's1.*barred' || broken "the bar was not restored"
record=$(t read v1) || broken read
epoch=$(grep -o '[0-9]\{10,\}' <<<"$record")
echo "read: $record"
echo -n "check by s1: "
t check v1 --server s1 --epoch "$epoch"
check=$?
echo -n "put by s1: "
t put v1 --server s1 --epoch "$epoch" k v
put=$?
((check && put)) || {
  echo "BUG: the barred server is confirmed as primary, and writes"
  exit 1
}
