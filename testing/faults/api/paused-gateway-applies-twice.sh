#!/usr/bin/env bash
# All clocks are right. Node n1 is paused for 80 s, just after it has asked the others for the time, as it does every 10 s.
# A keyed put of owner=old goes to n1, gets no answer, and is retried at n2 with the same key: ok. Then owner=new is
# put: ok. The volume goes on being written. n1 resumes, and finds the first try in its socket.
# Right: a keyed write takes effect at most once, so owner stays "new".
# CONTROL=1: the same pause, but not during a poll of the time.
# To make the pause land in a poll, the script provokes one (with a key that is refused as ahead), while the others are held for 0.1 s.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=${LIMIT:-240}
. "$(dirname "$0")/../lib.sh"

fleet 7
for n in $nodes; do start $n; done
found 2
t token server s1 --days 9 >"$W/token" 2>/dev/null
whole 60 || exit 2
python3 - $(for n in $nodes; do echo "${pid[$n]}"; done) <<'PY'
import os, signal, sys, time
from api import *
token = open(os.environ["W"] + "/token").read().strip()
n1, *others = map(int, sys.argv[1:])
N1, N2, me = "127.0.1.1:7400", "127.0.1.2:7400", dict(volume="v1", server="s1", epoch=1)
def must(at, *a, **k):
    for _ in range(60):
        got = call(at, token, *a, **k)
        if got[0] == 200: return got[1]
        time.sleep(0.5)
    print("set-up failed", a[0], got); sys.exit(2)
def owner(): return must(N2, "get", dict(volume="v1", key="owner"))["values"][0]

for at in N1, N2: must(at, "put", dict(me, key="map", value="x" * 8000), key=key())
first, prod = Conn(N1, token), Conn(N1, token)
prod.call("put", dict(me, volume="v2", key="k", value="v"), key=key(30)); time.sleep(2)
if os.environ.get("CONTROL") != "1":
    for p in others: os.kill(p, signal.SIGSTOP)
    prod.send("put", dict(me, volume="v2", key="k", value="v"), key=key(30))
    time.sleep(0.1)
os.kill(n1, signal.SIGSTOP); time.sleep(0.01)
for p in others: os.kill(p, signal.SIGCONT)
paused = time.time()

k, old = key(), dict(me, key="owner", value="old")
first.send("put", old, key=k)
time.sleep(1)
print("put owner=old, retried at n2:", must(N2, "put", old, key=k))
print("put owner=new:               ", must(N2, "put", dict(me, key="owner", value="new"), key=key()))
while time.time() < paused + 80:  # Members remember 512 KiB of receipts: 8,000 plain ones, or 64 of these.
    must(N2, "transact", dict(me, reads=["map"], writes=[dict(key="n", value=str(time.time()))]), key=key())
    time.sleep(0.1)
print("before n1 resumes, owner is", owner())
os.kill(n1, signal.SIGCONT)
print("the first try, at n1:        ", first.recv())
time.sleep(2)
now = owner()
print("after n1 resumes, owner is", now)
sys.exit(0 if now == "new" else 1)
PY
