#!/usr/bin/env bash
# A Java client is given a NewVolume with a null primary, and another inventory().servers(null).
# Right: bad input is thrown or refused, and the client's next promote is granted. CONTROL=1 passes "" for null.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
compile "$here/Lost.java"
cluster 7 1
"${JAVA[@]}" Lost null "$W/cluster" "$control" 2>"$W/err"
