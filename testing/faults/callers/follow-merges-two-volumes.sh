#!/usr/bin/env bash
# A Java follow's listener is busy for 4 s. Meanwhile a volume leaves its server and is deleted, and a new volume of that name is
# made on the server. There is no fault. CONTROL=1 has a quick listener.
# Right: the stream says `left` or `deleted` between the two volumes, so that the server cannot take its old blocks for the new one's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/Merged.java"
cluster 7 2
"${JAVA[@]}" Merged "$W/cluster" "$W/keys/s2.credential" "$control" 2>"$W/java.log" | tee "$W/said"
rc=${PIPESTATUS[0]}
grep -q '^verdict' "$W/said" || broken "the program ended early"
exit "$rc"
