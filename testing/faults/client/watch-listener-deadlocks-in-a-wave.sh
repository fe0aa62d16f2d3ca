#!/usr/bin/env bash
# Seven healthy nodes, no fault. A Java client with default options watches 500 volumes, and its listener confirms each
# new record with read(volume).join(). Another process fails those volumes over and attaches them, up to three times.
# Right: every future completes within the timeout, so the watcher's promote of another volume is answered afterwards.
# CONTROL=1 sends the same read and does not wait for it in the listener.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/ListenerWave.java"
cluster 7 501
credentials
"${JAVA[@]}" ListenerWave host "$W/keys/s1.credential" "$W" 500 "$control" >"$W/out" 2>"$W/err" &
pid[client]=$!
await 60 test -e "$W/watching" || broken "no watch"
for epoch in $(seq 1 2 $((2 * ${WAVES:-3}))); do "${JAVA[@]}" ListenerWave wave "$W/keys/s2.credential" "$W" 500 "$epoch" || broken wave; done
sleep 5
touch "$W/over"
wait "${pid[client]}"
cat "$W/out"
grep -q -e ^RIGHT -e ^BUG "$W/out" || broken client
grep -q ^RIGHT "$W/out"
