#!/usr/bin/env bash
# A server whose clock is 30 s fast sends a promote with an Idempotency-Key, which docs/api.md allows ("works with any
# clock"). It is granted. The new primary attaches a secondary and writes 64 times. Then the same request comes again.
# Right: the retry gets the first answer, or `unknown`. It is never `refused`, nor after a deletion a 404: with a key both
#        say that no try took effect.
# CONTROL=1: the key has the right time.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"

fleet 7
for n in $nodes; do start $n; done
found 1
t token operator me >"$W/op" 2>/dev/null
t token server s2 --days 9 >"$W/s2" 2>/dev/null
python3 - <<'PY'
import os, sys, time
from api import *
op, s2 = (open(os.environ["W"] + "/" + name).read().strip() for name in ("op", "s2"))
N = "127.0.1.1:7400"
def must(token, *a, **k):
    for _ in range(60):
        got = call(N, token, *a, **k)
        if got[0] == 200: return got
        time.sleep(0.5)
    print("set-up failed", a, got); sys.exit(2)
must(s2, "read", dict(volume="v1"))
time.sleep(2)  # The node learns the cluster's time.
k, promote = key(0 if os.environ.get("CONTROL") == "1" else 30), dict(volume="v1", server="s2", epoch=1)
print("first try:         ", must(s2, "promote", promote, key=k))
must(s2, "attach", dict(volume="v1", server="s2", epoch=2, secondary="s3"), key=key())
for i in range(64): must(s2, "put", dict(volume="v1", server="s2", epoch=3, key="k", value=str(i)), key=key())
retry = call(N, s2, "promote", promote, key=k)
print("retry:             ", retry)
must(op, "delete", dict(volume="v1"), key=key())
late = call(N, s2, "promote", promote, key=k)
print("retry once deleted:", late)
sys.exit(1 if retry[1]["outcome"] == "refused" or late[0] == 404 else 0)
PY
