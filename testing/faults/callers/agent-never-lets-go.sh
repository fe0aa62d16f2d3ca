#!/usr/bin/env bash
# A server uses its agent as docs/agent.md says: it reads each volume when it becomes a copy, and hears the rest from one `follow`.
# 600 volumes come and go: half are deleted, and half drop the server. CONTROL=1: it also reads each volume once it has gone.
# Right: the agent keeps the locations of its server's volumes, and not of all that it ever had, at least after a restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster 7 1
agent s2
TOKEN=$(t token operator me 2>/dev/null) python3 - <<'PY' || broken "the volumes did not come and go"
import os
from tls_api import Conn, key
socket = os.environ["W"] + "/as2/agent.sock"
agent, node, news = Conn(socket), Conn("127.0.1.1:7400", os.environ["TOKEN"]), Conn(socket).lines("/v1/follow?server=s2")
def hear(kinds, names):
    for item in news:
        if item["kind"] in kinds: names.discard(item.get("volume"))
        if not names: return
hear(["current"], {None})
for batch in range(6):
    names = [f"t{batch}-{i}" for i in range(100)]
    for v in names: assert node.call("create", {"volume": v, "primary": "s1", "secondary": "s2"}, key())["status"] == 200
    hear(["held"], set(names))
    epochs = {v: agent.call("read", {"volume": v})["record"]["epoch"] for v in names}
    for v in names[::2]: assert node.call("delete", {"volume": v}, key())["status"] == 200
    for v in names[1::2]: assert node.call("promote", {"volume": v, "server": "s1", "epoch": epochs[v]})["status"] == 200
    hear(["left", "deleted"], set(names))
    if os.environ.get("CONTROL") == "1":
        for v in names: agent.call("read", {"volume": v})
PY
held() { ask s2 healthz | jq .held_volumes; }
few() { (($(held) < 10)); }
await 45 few
echo "s2 has $(t list --server s2 2>/dev/null | grep -cE '\b(v1|t[0-9]-[0-9]+)\b') volume; its agent holds $(held), in $(stat -c %s "$W/as2/locations") bytes"
stop as2
agent s2
await 10 few
echo "after a restart it holds $(held)"
few
