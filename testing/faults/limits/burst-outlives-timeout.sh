#!/usr/bin/env bash
# Right: "Every operation ends in exactly one reply, by its timeout at the latest" (the client's javadoc). One Java client with a
# timeout of 1 s sends 16,000 compare-and-sets of 7,000 bytes at once, which is within its limit of 16,384. None may end over a second late.
# CONTROL=1: a burst of 300.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../callers/common.sh"
compile "$here/Late.java"
cluster 7 8000
java -XX:-UsePerfData -Xmx1g "-Djffi.boot.library.path=${lib}jni" -cp "$W/classes:${lib}tidepool.jar" Late "$TIDEPOOL_CLUSTER" 8000 "$($control && echo 300 || echo 16000)" 7000 1000 >"$W/out"
rc=$?
grep "second late" "$W/out" || broken "the client did not finish"
exit $rc
