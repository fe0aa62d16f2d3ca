#!/usr/bin/env bash
# A storage server uses its agent over HTTP/1.1, well within the limits of docs/agent.md ("2,048 promotes, 1,536 other
# requests and 480 watches at once"). As that page says, it keeps one open connection for promotes.
# 1. It watches its 480 volumes, and then promotes on the kept connection. No fault.
# 2. It is cut off from 4 of 11 nodes, so some of its volumes have no quorum. 300 reads of those wait. It promotes a volume
#    whose quorum it does reach, on a new connection, and tries again for 5 s.
# Right: both promotes are granted.
# CONTROL=1: 200 watches in place of 480.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=${LIMIT:-175}
. "$(dirname "$0")/../lib.sh"

fleet 11
for n in $nodes; do start $n --no-api; done
found 480
t credential issue server s2 --days 9 --out "$W" >/dev/null 2>&1 || exit 2
./tidepool agent --server s2 --cluster "$W/s2.credential" --data "$W/agent" --no-rehearsal >"$W/agent.log" 2>&1 &
pid[agent]=$!
for i in $(seq 100); do
  curl -sf -o /dev/null --unix-socket "$W/agent/agent.sock" http://agent/readyz && break
  sleep 0.2
done
python3 - <<'PY'
import os, select, subprocess, sys, time
from api import *
A = os.environ["W"] + "/agent/agent.sock"
watches = 200 if os.environ.get("CONTROL") == "1" else 480
kept = Conn(A)
for i in range(1, 481):
    if kept.call("read", dict(volume="v%d" % i))[0] != 200: sys.exit(2)
def cut(on):
    rules = "table inet t { chain c { type filter hook output priority 0; ip saddr 127.0.0.1 ip daddr { 127.0.1.1, 127.0.1.2, 127.0.1.4, 127.0.1.5 } drop; ip daddr 127.0.0.1 ip saddr { 127.0.1.1, 127.0.1.2, 127.0.1.4, 127.0.1.5 } drop; }; }"
    subprocess.run(["nft", "-f", "-"], input=rules if on else "delete table inet t", text=True, check=True)
cut(True)
reach = {v: kept.call("read", dict(volume=v), ms=250)[0] == 200 for v in ("v%d" % i for i in range(2, 42))}
cut(False)
good, dark = [v for v in reach if reach[v]], [v for v in reach if not reach[v]]
if not good or not dark: print("set-up failed", reach); sys.exit(2)
time.sleep(2)

held = []
for i in range(watches):  # Their volumes are out of the way of the promotes, as no epoch reaches 99.
    c = Conn(A); c.send("watch", dict(volume="v%d" % (i + 1), epoch=99), ms=60000); held.append(c); time.sleep(0.002)
time.sleep(1)
first = kept.call("promote", dict(volume="v1", server="s2", epoch=1))
print("1. with %d watches, a promote on the kept connection: %s" % (watches, first))

# The watches go to volumes that stay within reach, so that they go on waiting.
for c in held: c.close()
time.sleep(1)
held = []
for i in range(watches):
    c = Conn(A); c.send("watch", dict(volume=good[i % len(good)], epoch=99), ms=60000); held.append(c); time.sleep(0.002)
cut(True)
reads = []
for i in range(300):
    c = Conn(A); reads.append(c)
    try: c.send("read", dict(volume=dark[i % len(dark)]))
    except OSError: pass
    time.sleep(0.002)
closed = sum(c.recv()[0] == 0 for c in reads if (p := select.poll(), p.register(c.s))[0].poll(0)[0][1] & (select.POLLIN | select.POLLHUP))
end, tries = time.time() + 5, 0
while True:
    second = call(A, None, "promote", dict(volume=good[0], server="s2", epoch=1)); tries += 1
    if second[0] == 200 or time.time() > end: break
    time.sleep(0.05)
health = subprocess.run(["curl", "-s", "-o", "/dev/null", "-w", "%{http_code}", "--unix-socket", A, "http://agent/healthz"], capture_output=True, text=True).stdout
print("2. of 300 reads, %d were closed with no answer; the last of %d promotes: %s; /healthz: %s" % (closed, tries, second, health))
for c in held: c.close()
time.sleep(0.5)
print("   once the watches are closed, in the same cut:", call(A, None, "promote", dict(volume=good[0], server="s2", epoch=1)))
sys.exit(0 if first[0] == 200 and second[0] == 200 else 1)
PY
