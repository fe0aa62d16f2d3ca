#!/usr/bin/env bash
# A Java client has callbacksOn a pool of 2 threads with a queue of 64. It promotes 500 volumes, and each reply takes 5 ms to handle.
# Right: "its futures always complete". CONTROL=1 gives the pool a queue of 10,000.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/Lost.java"
cluster 7 500
"${JAVA[@]}" Lost executor "$W/cluster" "$control" 2>"$W/err"
right=$?
echo "granted in the cells: $(t list --one-copy 2>/dev/null | grep -c "primary s2")"
exit $right
