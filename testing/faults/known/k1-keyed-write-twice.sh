#!/usr/bin/env bash
# K1. All clocks are 100 s fast. A keyed put of k=first is applied; then k=second, and 75 s of other writes. The clocks are
# corrected, and the nodes restart. The first put is then retried once a second, with its key, until it is not bad input.
# Right: k stays "second". The retry gets the first answer or `unknown`.
# CONTROL=1: the clocks are right throughout.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
export FAST=100
[[ $CONTROL ]] && FAST=0
lib=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || fail "no libfaketime"
WRAP="env LD_PRELOAD=$lib FAKETIME=+$FAST FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1" seven 1
tokens s1
python3 - <<'PY' || exit 2
from api import *
s1, fast = token("s1"), int(os.environ["FAST"])
def put(k, v, id): return must(node(1), s1, "put", dict(volume="v1", server="s1", epoch=1, key=k, value=v), key=id)
put("warm", "up", key(fast))
k = key(fast); open(W + "/key", "w").write(k)
print("put k=first, key", k, put("k", "first", k))
print("put k=second:", put("k", "second", key(fast)))
end = time.time() + 75
while time.time() < end: put("other", "x", key(fast)); time.sleep(0.05)
PY
stop $nodes
for n in $nodes; do start $n; done
echo "the nodes restart, with right clocks"
python3 - <<'PY'
from api import *
s1, k = token("s1"), token("key")
get = lambda: must(node(1), s1, "get", dict(volume="v1", key="k"))[1]["values"][0]
print("k before the retry:", get())
seen = None
for _ in range(120):
    got = call(node(1), s1, "put", dict(volume="v1", server="s1", epoch=1, key="k", value="first"), key=k)
    if got[0] != seen: seen = got[0]; print("retry at the key's time %+.0f s:" % (time.time() - float(k.split("-")[0])), got)
    if got[0] == 200 or got[1].get("reason") == "forgotten": break
    time.sleep(1)
now = get(); print("k after the retry:", now)
sys.exit(0 if now == "second" else 1)
PY
