#!/usr/bin/env bash
# Seven healthy nodes. A put with a request key is granted. Other writes follow, each a transaction that also reads a key of
# 7,000 bytes: 100 on v1, and 5 on v2. The put is then retried: on v1 at once, and on v2 after a clean restart of the nodes.
# Right: both retries get the first answer. "A volume keeps the results of its last 64 writes on disk, and its members remember
# about 8,000 more" (docs/api.md). CONTROL=1 gives that key 10 bytes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
fleet 7
for n in $nodes; do start $n; done
found 2
whole 60 || fail status
credentials
agent s1 127.0.2.1
export KEY=$(date +%s.%N)-1
play() {
  /usr/bin/python3 - "$@" <<'P'
import sys
from calls import *
what, v = sys.argv[1:3]; agent, me = Agent("s1"), dict(volume=v, server="s1", epoch=1)
answer = agent.call("put", idem=os.environ["KEY"], key="map", value="x" * (10 if os.environ.get("CONTROL") == "1" else 7000), **me)
if what == "retry":
    print("the retry on", v, "got", answer)
    sys.exit(0 if answer["outcome"] == "ok" else 1 if answer["reason"] == "forgotten" else 2)
later = [agent.call("transact", idem=True, reads=["map"], writes=[{"key": "n", "value": str(i)}], **me) for i in range(int(sys.argv[3]))]
sys.exit(0 if all(a["outcome"] == "ok" for a in [answer, *later]) else 2)
P
}
play write v1 100 && play write v2 5 || fail writes
play retry v1
one=$?
stop $nodes
for n in $nodes; do start $n; done
whole 60 || fail restart
play retry v2
two=$?
((one == 1 || two == 1)) && exit 1
exit $((one | two))
