#!/usr/bin/env bash
# As paused-gateway-applies-twice.sh, but at any moment, and in a cluster of any size: n1's machine is frozen for 80 s with its
# clocks, as a paused or suspended virtual machine is. It is no snapshot: nothing is forgotten. (SIGSTOP, and libfaketime for n1 alone.)
# A keyed put of owner=old goes to n1, gets no answer, and is retried at n2 with the same key: ok. Then owner=new is
# put: ok. The volume goes on being written. n1 resumes, and finds the first try in its socket.
# Right: a keyed write takes effect at most once, so owner stays "new".
# CONTROL=1: the same pause, but n1's clocks run on.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=${LIMIT:-280}
. "$(dirname "$0")/../lib.sh"

fake=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || exit 2
echo +0 >"$W/offset"
fleet 9
WRAP="env LD_PRELOAD=$fake FAKETIME_TIMESTAMP_FILE=$W/offset FAKETIME_NO_CACHE=1 FAKETIME_DONT_FAKE_MONOTONIC=0 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1" start n1
for n in $nodes; do [[ $n == n1 ]] || start $n; done
found 30
t token server s1 --days 9 >"$W/token" 2>/dev/null
whole 60 || exit 2
# A volume of which n1 is no member, as nearly all are in a large cluster.
for v in $(seq -f v%g 30) none; do t explain $v 2>/dev/null | grep -qw n1 || break; done
[[ $v != none ]] || exit 2
python3 - "${pid[n1]}" $v <<'PY'
import os, signal, sys, time
from api import *
W = os.environ["W"]
token, n1 = open(W + "/token").read().strip(), int(sys.argv[1])
volume = sys.argv[2]
N1, N2, me = "127.0.1.1:7400", "127.0.1.2:7400", dict(volume=volume, server="s1", epoch=1)
def must(at, *a, **k):
    for _ in range(60):
        got = call(at, token, *a, **k)
        if got[0] == 200: return got[1]
        time.sleep(0.5)
    print("set-up failed", a[0], got); sys.exit(2)
def owner(): return must(N2, "get", dict(volume=volume, key="owner"))["values"][0]

for at in N1, N2: must(at, "put", dict(me, key="map", value="x" * 8000), key=key())
first = Conn(N1, token)
first.call("read", dict(volume=volume))
os.kill(n1, signal.SIGSTOP); time.sleep(0.05)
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
if os.environ.get("CONTROL") != "1":
    with open(W + "/offset", "w") as out: out.write("-%.3f\n" % (time.time() - paused))
os.kill(n1, signal.SIGCONT)
print("the first try, at n1:        ", first.recv())
time.sleep(2)
now = owner()
print("after n1 resumes, owner is", now)
sys.exit(0 if now == "new" else 1)
PY
