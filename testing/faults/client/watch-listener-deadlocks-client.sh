#!/usr/bin/env bash
# A storage server's Java client, with default options, watches 8 volumes. Its listener's cannotHear does one
# read(volume).join(). The server is cut off from the nodes for 45 s, and then the network is whole again.
# Right: every future completes within the timeout, so a promote of another volume after the cut is answered.
# CONTROL=1 sends the same read and does not wait for it in the listener.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/ListenerJam.java"
cluster 7 20
credentials
"${JAVA[@]}" ListenerJam "$W/keys/s2.credential" "$W" "${WATCHES:-8}" "$control" >"$W/out" 2>"$W/err" &
pid[client]=$!
await 30 test -e "$W/watching" || broken "no watch"
cut_off 127.0.2.1 $NODES
sleep 45
heal
sleep 5
touch "$W/healed"
wait "${pid[client]}"
cat "$W/out"
grep -q '^blocking read after the cut: Ok' "$W/out" || broken "the cluster does not answer"
grep -q ^RIGHT "$W/out"
