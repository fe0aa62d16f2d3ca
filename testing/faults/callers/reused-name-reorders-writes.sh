#!/usr/bin/env bash
# A volume is deleted and created again. A Java client that knew the old one then sends a few puts to one key, from one thread,
# 0.2 ms apart and without waiting for each answer. There is no fault. CONTROL=1 leaves the deletion out.
# Right: "One Java client's writes to a volume keep their order", so if every put is Ok the key holds the last value.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/Order.java"
cluster 7 1
"${JAVA[@]}" Order "$W/cluster" "$W/keys/s1.credential" "$control" | tee "$W/said"
rc=${PIPESTATUS[0]}
grep -q 'was overwritten' "$W/said" || broken "the program ended early"
exit "$rc"
