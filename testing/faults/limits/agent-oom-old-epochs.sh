#!/usr/bin/env bash
# Right: an agent serves a server with 8,000 volumes (docs/api.md lets it follow that many), however long their past. Here each volume
# has had 64 switchovers, and has no keys. The server starts its agent, reads its volumes as docs/agent.md tells it to, and promotes.
# CONTROL=1: each volume has had 2 switchovers.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../callers/common.sh"
A=storage-0001.rack-17.us-east-1.harborline.example B=storage-0002.rack-18.us-east-1.harborline.example V=${VOLUMES:-8000}
compile "$here/Epochs.java"
cluster 7 1
printf '%s\n' server,zone,rack $A,z,r0 $B,z,r1 >"$W/s.csv"
{
  echo volume,primary,secondary
  seq -f "w%g,$A,$B" "$V"
} >"$W/w.csv"
{ t add-servers "$W/s.csv" && t credential issue server $B --days 1 --out "$W/keys" && t create --csv "$W/w.csv"; } >/dev/null 2>&1 || broken volumes
"${JAVA[@]}" -Xmx2g -XX:TieredStopAtLevel=4 Epochs "$TIDEPOOL_CLUSTER" "$V" "$($control && echo 2 || echo 64)" $A $B || broken switchovers
bad=0
for try in 1 2; do
  agent $B
  python3 - "$V" "$try" $B "$($control && echo 5 || echo 129)" <<'P' || bad=1
import sys
from tls_api import *
V, t, server, epoch = sys.argv[1:]; c = Conn(f"{os.environ['W']}/a{server}/agent.sock", timeout=15); n = 0; end = time.time() + 40
while n < int(V) and time.time() < end and c.call("read", {"volume": f"w{n + 1}"})["status"]: n += 1
r = c.call("promote", {"volume": "w" + t, "server": server, "epoch": int(epoch)})
print(f"start {t} of the agent: {n} reads answered, then the promote: {r}"); sys.exit(r["status"] != 200 or n < int(V))
P
  kill -9 "${pid[a$B]}" 2>/dev/null
  wait "${pid[a$B]}" 2>/dev/null
done
grep -h OutOfMemory "$W"/*.log
exit $bad
