#!/usr/bin/env bash
# Seven nodes, three of them 50 ms away. The secondary's agent reaches only one, and promotes. A read then shows that
# the secondary is the primary of epoch 2, so P1 has taken effect: nobody else has promoted. The server, which has no answer
# yet, repeats the promote through a second agent, and attaches a secondary. Then the cut ends.
# Right: P1 ends as ok or unknown. `refused` and `not_applied` say that it changed nothing, and then no order explains the read.
# CONTROL=1 leaves P2 out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
faulty_network
fleet 7
for n in $nodes; do start $n; done
found 6
whole 60 || fail status
credentials
agent s1 127.0.2.1
agent s2 127.0.2.2
agent s2-b 127.0.2.3
/usr/bin/python3 - <<'P'
import sys
from concurrent.futures import ThreadPoolExecutor
from calls import *
reader, agent, other, pool = Agent("s1"), Agent("s2"), Agent("s2-b"), ThreadPoolExecutor(1)
staged = wrong = 0
for v in ("v2", "v3", "v4", "v5", "v6"):
    for c in (reader, agent, other): c.call("read", volume=v)
    rules(*[f"2.2 1.{n} 1" for n in range(2, 8)], *[f"1.{n} * 0 0 50 50" for n in (5, 6, 7)]); time.sleep(0.1)
    first = pool.submit(agent.call, "promote", volume=v, server="s2", epoch=1); time.sleep(0.3)
    read = reader.call("read", volume=v); time.sleep(0.2)
    if os.environ.get("CONTROL") != "1": other.call("promote", volume=v, server="s2", epoch=1)
    attach = other.call("attach", volume=v, server="s2", epoch=2, secondary="s3")
    rules(""); first = first.result(); first.pop("message", 0)
    print(v, "read before P2:", read.get("record"), "| P1:", first)
    if int(read.get("record", {}).get("epoch", 0)) == 2 and attach["outcome"] == "ok":
        staged += 1; wrong += first["outcome"] in ("refused", "not_applied")
print(wrong, "of", staged, "promotes that had taken effect were told that they changed nothing")
sys.exit(1 if wrong else 0 if staged else 2)
P
