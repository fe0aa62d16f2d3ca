#!/usr/bin/env bash
# A Java client with a timeout of 500 ms is cut off from the nodes, and calls create, servers and bar.
# Right: each ends at about the timeout. CONTROL=1 calls read and delete under the same cut.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/Late.java"
cluster 7 1
cut_off 127.0.2.1 $NODES
"${JAVA[@]}" Late "$W/cluster" "$control" 2>"$W/err"
