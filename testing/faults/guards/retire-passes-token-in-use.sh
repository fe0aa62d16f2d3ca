#!/bin/bash
# Two processes of the storage server s2 call one node, each five times a second. After `keys activate` only one gets the new token.
# Right: `keys retire`, with its default quiet times, is refused while the other still uses the old token.
# CONTROL=1 sends the process with the new token to another node.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster 7 1
calls() {
  python3 - "$@" <<'P'
import sys, time
from tls_api import Conn
c = Conn("127.0.1.%s:7400" % sys.argv[1], sys.argv[2])
for i in range(850): print(c.call("read", {"volume": "v1"})["status"], flush=True); time.sleep(0.2)
P
}
old=$(t token server s2 --days 90 2>/dev/null) || broken token
calls 1 "$old" >"$W/old" &
t keys add >/dev/null && t keys activate --wait 60 >/dev/null || broken activate
new=$(t token server s2 --days 90 2>/dev/null) || broken token
calls $((${CONTROL:-0} + 1)) "$new" >"$W/new" &
# A cluster that is under five minutes old must have heard every server.
t credential issue server --all --days 90 --out "$W/keys" >/dev/null
for file in "$W"/keys/*; do t read v1 --cluster "$file" >/dev/null || broken credentials; done
t keys retire --wait 90 2>"$W/why" || {
  cat "$W/why"
  grep -q token "$W/why" && exit 0
  broken "another obstacle"
}
echo "calls that the old token had made until then: $(grep -c 200 "$W/old")"
sleep 4
answer=$(https 1 "$old" v1/promote --json '{"volume":"v1","server":"s2","epoch":1}')
echo "its promote: $answer"
[[ $answer == *unauthenticated* ]] && grep -q 200 "$W/old" || broken "the old token"
echo "BUG: the key was retired under a token that was in constant use"
exit 1
