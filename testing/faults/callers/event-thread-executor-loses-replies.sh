#!/usr/bin/env bash
# A program gives `callbacksOn` its event thread's executor, which runs a task in place when it is called on that thread, and
# opens the client there. There is no fault. CONTROL=1 opens the same client, with the same executor, on another thread.
# Right: both promotes end, since "a callback that your executor rejects ... or has not begun within the timeout, runs on the default pool".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/InPlace.java"
cluster 7 2
"${JAVA[@]}" InPlace "$W/keys/s2.credential" "$control" 2>"$W/java.log" | tee "$W/said"
rc=${PIPESTATUS[0]}
grep -q 'after close' "$W/said" || broken "the program ended early"
exit "$rc"
