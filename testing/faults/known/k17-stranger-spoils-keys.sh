#!/usr/bin/env bash
# K17. v1 is on s1 and s2. s3 holds no copy, and sends keyed transactions to v1 in its own name; all are refused.
# Right: they leave no trace in v1. (1) s1's retry of an earlier put still gets its first answer. (2) While s3 goes on,
#        s1's new puts and its attach are applied.
# CONTROL=1: s3 sends the same requests to v2.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 2
tokens s1 s2 s3
python3 - <<'PY'
from api import *
import threading, collections
s1, s3 = token("s1"), token("s3")
put = lambda v: dict(volume="v1", server="s1", epoch=1, key="k", value=v)
must(node(2), s3, "read", dict(volume="v1")); must(node(1), s1, "put", put("warm"), key=key()); must(node(3), s1, "read", dict(volume="v1"))
txn = dict(volume="v2" if CONTROL else "v1", server="s3", epoch=1, reads=[str(i) for i in range(64)], writes=[dict(key="k", value="s3")])
k = key(); print("s1 puts:", must(node(1), s1, "put", put("a"), key=k))
c = Conn(node(2), s3)
print("s3's 300 requests:", dict(collections.Counter(c.call("transact", txn, key=key())[0] for _ in range(300))))
retry = call(node(3), s1, "put", put("a"), key=k); print("s1 retries:", retry)
on, theirs = True, collections.Counter()
def stranger():
    c = Conn(node(2), s3)
    while on: theirs[c.call("transact", txn, key=key(1.8))[0]] += 1
ts = [threading.Thread(target=stranger) for _ in range(16)]
for each in ts: each.start()
time.sleep(8)
ours = collections.Counter()
for i in range(20):
    got = call(node(1), s1, "put", put(str(i)), key=key()); ours[got[0], got[1].get("reason")] += 1; time.sleep(0.2)
attach = call(node(1), s1, "attach", dict(volume="v1", server="s1", epoch=1, secondary="s2"), key=key())
began = time.time(); promote = call(node(1), token("s2"), "promote", dict(volume="v1", server="s2", epoch=2 if attach[0] == 200 else 1), key=key())
print("s2's promote: %d after %.2f s" % (promote[0], time.time() - began))
on = False
for each in ts: each.join()
print("s3 goes on, with keys 1.8 s ahead:", dict(theirs)); print("s1's 20 new puts:", dict(ours)); print("s1's attach:", attach)
sys.exit(0 if retry[0] == 200 and ours[200, None] == 20 and attach[0] == 200 else 1)
PY
