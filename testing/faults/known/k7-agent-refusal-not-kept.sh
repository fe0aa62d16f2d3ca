#!/usr/bin/env bash
# K7. The agent of s3, which has a server's credential and no copy of v1, sends a keyed cas for epoch 3. It is refused. s3 is then
# attached, and promotes. The same request with the same key is sent after each step.
# Right (docs/api.md, Retries): a refused put for epoch 1 is refused again, with the current record (or is `unknown`), and is never
# applied. The cas is never both refused and applied: its first try is `unknown`, and its retry tells truly whether it took effect.
# CONTROL=1: the requests go to a node, with s3's token.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 1
tokens s1 s3
must credential issue server s3 --days 9 --out "$W"
TIDEPOOL_CLUSTER=$W/s3.credential start_agent s3
python3 - <<'PY'
from api import *
s1, s3 = token("s1"), token("s3")
via = (node(2), s3) if CONTROL else (W + "/agent/agent.sock", None)
must(*via, "read", dict(volume="v1")); time.sleep(2)
k, cas = key(), dict(volume="v1", server="s3", epoch=3, key="k", expected="", value="from-s3")
first = call(*via, "cas", cas, key=k); print("first try:        ", first)
k2, stale = key(), dict(volume="v1", server="s3", epoch=1, key="j", value="x")
other = call(*via, "put", stale, key=k2); print("a put for epoch 1:", other)
if other[0] != 409 or not (first[0] in (403, 409) or "record" in first[1]): sys.exit(2)
must(node(1), s1, "attach", dict(volume="v1", server="s1", epoch=1, secondary="s3"), key=key())
must(node(1), s3, "promote", dict(volume="v1", server="s3", epoch=2))
retry = call(*via, "cas", cas, key=k); print("retry, as primary:", retry)
again = call(*via, "put", stale, key=k2); print("the put's retry:  ", again)
value = must(node(1), s1, "get", dict(volume="v1", key="k"))[1]["values"][0]; print("k =", repr(value))
stale_value = must(node(1), s1, "get", dict(volume="v1", key="j"))[1]["values"][0]; print("j =", repr(stale_value))
now = must(node(1), s1, "read", dict(volume="v1"))[1]["record"]
cas_wrong = (first[1]["outcome"] != "unknown" and value) or (retry[1]["outcome"] != "unknown" and (retry[0] == 200) != bool(value))
put_wrong = stale_value or (again[1]["outcome"] != "unknown" and again != (409, dict(other[1], record=now)))
sys.exit(1 if cas_wrong or put_wrong else 0)
PY
