#!/usr/bin/env bash
# Seven healthy nodes. A Java client watches 40 volumes on s1 and s2. Another process deletes each, and at once creates
# a new volume of that name on s3. With PAUSE=1 the watcher is stopped meanwhile, as by a cut or a long collection.
# Right: each listener hears deleted(), and nothing of the other volume ("it lasts until ... the volume is deleted").
# CONTROL=1 does not use the names again.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/WatchReuse.java"
cluster 7 40
credentials
"${JAVA[@]}" WatchReuse watch "$W/keys/s2.credential" 40 >"$W/out" 2>"$W/err" &
pid[client]=$!
heard() { (($(grep -c -E "$1" "$W/out") == 40)); }
await 30 heard 'epoch=1,' || broken "no watch"
sleep 1
[[ ${PAUSE:-} != 1 ]] || kill -STOP "${pid[client]}"
"${JAVA[@]}" WatchReuse reuse "$W/cluster" 40 "$control" || broken reuse
kill -CONT "${pid[client]}"
await 25 heard deleted
told=$?
echo "of 40 watches, $(grep -c deleted "$W/out") heard deleted(), and $(grep -c primary=s3 "$W/out") went on with the other volume"
grep -m 2 primary=s3 "$W/out"
exit $told
