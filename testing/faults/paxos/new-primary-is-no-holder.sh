#!/usr/bin/env bash
# Seven nodes. An operator moves a volume to s3 through the node n1: an attach of s3, and its promote right behind it. They
# share a slot, and both are granted. Then n1 dies and the other nodes lose their links to each other. The agent of s3, which
# has the only copy, still reaches six members.
# Right: its put and its attach are granted. "A Java client or agent that knows a cell's location and reaches a quorum commits,
# even if the members cannot reach each other" (docs/promises.md). CONTROL=1 waits for the attach before it sends the promote.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
faulty_network
fleet 7
for n in $nodes; do start $n; done
found 2
whole 60 || fail status
credentials
agent s3 127.0.2.3
export TOKEN=$(t token operator me 2>/dev/null) N1=${pid[n1]}
/usr/bin/python3 - <<'P'
import sys
from concurrent.futures import ThreadPoolExecutor
from calls import *
one, two, s3 = Node(1), Node(1), Agent("s3")
for c in (one, two, s3):
    if not any(c.call("read", volume="v2")["outcome"] == "ok" or time.sleep(0.3) for _ in range(100)): sys.exit(2)
one.call("attach", volume="v1", server="s1", epoch=1, secondary="s3"); two.call("promote", volume="v1", server="s3", epoch=2)  # Warms up.
rules("1.1 1.* 0 0 150 150"); time.sleep(0.1)  # Widens the window of one round trip.
attach = ThreadPoolExecutor(1).submit(one.call, "attach", volume="v2", server="s1", epoch=1, secondary="s3")
attach.result() if os.environ.get("CONTROL") == "1" else time.sleep(0.07)
promote = two.call("promote", volume="v2", server="s3", epoch=2)
rules("1.* 1.* 1"); os.kill(int(os.environ["N1"]), 9)
print("attach:", attach.result(), "\npromote:", promote); time.sleep(0.1)
if promote["outcome"] != "ok": sys.exit(2)
print("s3 reads:", s3.call("read", volume="v2"))
put = s3.call("put", idem=True, volume="v2", server="s3", epoch=3, key="k", value="v"); print("s3 puts:", put)
mirror = s3.call("attach", volume="v2", server="s3", epoch=3, secondary="s2"); print("s3 attaches:", mirror)
sys.exit(0 if put["outcome"] == mirror["outcome"] == "ok" else 1)
P
