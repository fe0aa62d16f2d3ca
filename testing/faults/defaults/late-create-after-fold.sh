#!/usr/bin/env bash
# A proxy delivers a second try of a `create` with no key, after its volume was deleted and the catalog forgot the name.
# Right: the volume stays deleted, and a `create` with a key still works.
LIMIT=400
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
fleet 7
rm "$W"/cluster*
t init "$W/nodes.csv" --max-volumes 1 --no-wait >/dev/null 2>&1
start_all
found 1
whole 60 || broken "$(cat "$W/status")"
TOKEN=$(t token operator me) python3 - <<'PY'
import itertools, os, re, sys
from concurrent.futures import ThreadPoolExecutor
from tls_api import Conn, key
def node(): return Conn("127.0.1.1:7400", os.environ["TOKEN"])
def create(conn, name, key=None): return conn.call("create", {"volume": name, "primary": "s1"}, key)
def shard(name):
    h = 0xCBF29CE484222325
    for c in name.encode(): h = (h ^ c) * 0x100000001B3 % 2**64
    for m in (0xFF51AFD7ED558CCD, 0xC4CEB9FE1A85EC53): h = (h ^ h >> 33) * m % 2**64
    return ((h ^ h >> 33) >> 33) % shards
shards = int(re.search(r"catalog-shards *= *(\d+)", open(os.environ["W"] + "/cluster").read())[1])
neighbours = (name for i in itertools.count() if shard(name := f"{i:0128}") == shard("gone"))
def churn(names):
    conn, folded = node(), False
    for name in names:
        folded |= create(conn, name, key()).get("record", {}).get("epoch", 1) > 1
        conn.call("delete", {"volume": name}, key())
    return folded
c = node()
if create(c, "gone")["outcome"] != "ok" or c.call("delete", {"volume": "gone"}, key())["outcome"] != "ok": sys.exit(2)
with ThreadPoolExecutor(16) as pool:
    for made in range(0, 6_000, 400):
        if any(list(pool.map(churn, [list(itertools.islice(neighbours, 25)) for _ in range(16)]))): break
    else: sys.exit(2)
late = create(node(), "gone")
print("the late try, after", made + 400, "deletions:", late)
if late["outcome"] == "ok": sys.exit("BUG: the deleted volume is back")
if create(node(), "new", key())["outcome"] != "ok": sys.exit("BUG: a create with a key fails")
PY
