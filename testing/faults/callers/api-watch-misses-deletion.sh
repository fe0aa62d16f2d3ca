#!/usr/bin/env bash
# A host calls `watch` in a loop at its agent, as docs/api.md says, with the highest epoch that it knows. While its link is down,
# the volume is deleted and the name is used for a volume on other servers. `tidepool watch` runs behind the same cut.
# Right: a watch "ends when the volume is deleted, even if the name already has a new or restored volume". CONTROL=1: no cut.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster 7 1
agent s2
{
  t watch v1
  echo "exit $?"
} >"$W/command" 2>&1 &
python3 - >"$W/loop" <<'PY' &
import os, time
from tls_api import Conn
c, epoch = Conn(os.environ["W"] + "/as2/agent.sock"), 0
for _ in range(200):
    r = c.call("watch", {"volume": "v1", "epoch": epoch})
    print(r, flush=True)
    if r.get("reason") == "no_such_volume": break
    epoch = r.get("record", {}).get("epoch", epoch)
    time.sleep(r.get("retry_after_ms", 0) / 1000)
PY
await 20 grep -q record "$W/loop" && await 20 grep -q s1 "$W/command" || broken "the watches did not begin"
sleep 1
if ! $control; then
  nft 'table ip cut { chain c { type filter hook input priority 0; meta l4proto udp ip saddr 127.0.0.1 drop; meta l4proto udp ip daddr 127.0.0.1 drop; }; }' || broken nft
fi
token=$(t token operator me 2>/dev/null)
post() { curl -s --cacert "$W/cluster.crt" -H "Authorization: Bearer $token" -H "Idempotency-Key: $(date +%s.%N)-$RANDOM" "https://127.0.1.1:7400/v1/$1" --json "$2" | grep -q '"ok"' || broken "$1"; }
post delete '{"volume": "v1"}'
post create '{"volume": "v1", "primary": "s3"}'
$control || {
  sleep 15
  nft delete table ip cut
}
await 40 grep -qE 'no_such_volume|s3' "$W/loop" || broken "the loop heard nothing"
await 30 grep -q '^exit' "$W/command"
echo "the command:"
cat "$W/command"
echo "the loop:"
cat "$W/loop"
! grep -q "'outcome': 'ok'.*s3" "$W/loop"
