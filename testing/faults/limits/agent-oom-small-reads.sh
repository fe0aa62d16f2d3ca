#!/usr/bin/env bash
# Right: an agent keeps volumes' states "in at most about a tenth of the heap", so it outlives any legal transactions, and
# its server can still fail over. Here the primary s1 sends 64 transactions to each of 900 volumes. Each reads 64 flags of
# one byte and sets one. The secondary s2 only starts its agent, reads its volumes as docs/agent.md tells it to, and promotes.
# CONTROL=1: the same transactions, without the reads. VOLUMES and READS change the sizes.
# Last, the volumes are read through a node. With JVM=-Xmx256m VOLUMES=1100 that node is at risk too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../callers/common.sh"
V=${VOLUMES:-900}
R=${READS:-64}
compile "$here/Flags.java"
cluster 7 "$V"
"${JAVA[@]}" -Xmx2g Flags "$W/keys/s1.credential" "$V" "$R" "$control" || broken "the transactions failed"
bad=0
for try in 1 2; do
  agent s2
  python3 - "$V" "$try" <<'P'
import os, sys
from tls_api import *
c = Conn(os.environ["W"] + "/as2/agent.sock", timeout=20); n = 0
while n < int(sys.argv[1]) and c.call("read", {"volume": f"v{n + 1}"})["status"]: n += 1
r = c.call("promote", {"volume": "v" + sys.argv[2], "server": "s2", "epoch": 1})
print(f"start {sys.argv[2]} of the agent: {n} reads answered, then the promote: {r}"); sys.exit(r["status"] != 200)
P
  bad=$(($? || bad))
  kill -9 "${pid[as2]}" 2>/dev/null
  wait "${pid[as2]}" 2>/dev/null
done
TOKEN=$(t token reader hosts --prefix= 2>/dev/null) python3 - "$V" <<'P' || bad=1
import sys
from tls_api import *
c = Conn("127.0.1.1:7400", os.environ["TOKEN"], 20); n = 0; end = time.time() + 40
while n < int(sys.argv[1]) and time.time() < end and c.call("read", {"volume": f"v{n + 1}"})["status"]: n += 1
print(f"a node: {n} reads answered"); sys.exit(n < int(sys.argv[1]))
P
cd "$W" || exit 2
grep OutOfMemory ./*.log
exit $bad
