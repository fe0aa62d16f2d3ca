#!/usr/bin/env bash
# A storage server gives `callbacksOn` a bounded pool with the JDK's CallerRunsPolicy, and fails 200 volumes over. Each callback
# waits for an attach. There is no fault. CONTROL=1 gives the same pool the AbortPolicy.
# Right: every promote ends by its timeout, since "a callback that your executor rejects ... runs on the default pool".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/CallerRuns.java"
cluster 7 201
"${JAVA[@]}" CallerRuns "$W/keys/s2.credential" "$control" 2>"$W/java.log" | tee "$W/said"
rc=${PIPESTATUS[0]}
grep -q 'have no reply' "$W/said" || broken "the program ended early"
exit "$rc"
