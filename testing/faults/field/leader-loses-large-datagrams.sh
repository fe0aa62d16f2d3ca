#!/usr/bin/env bash
# Seven nodes. n1 loses every datagram of over 700 bytes, as behind a wrong MTU, but answers pings. The others are sound.
# Right: a put of 1,000 bytes is granted in each of 40 volumes, also where n1 is the anchor. CONTROL=1 loses nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
fleet 7
for n in $nodes; do start $n; done
found 40
whole 60 || exit 2
start_agent s1
[[ ${CONTROL:-} ]] || nft "add table ip big; add chain ip big in { type filter hook input priority 0; }
  add rule ip big in ip daddr $n1 meta l4proto udp ip length > 700 drop
  add rule ip big in ip saddr $n1 meta l4proto udp ip length > 700 drop" || exit 2
value=$(printf 'x%.0s' {1..1000})
for v in $(seq -f v%g 40); do
  curl -s --unix-socket "$W/agent/agent.sock" -H 'Tidepool-Timeout-Ms: 5000' -H "Idempotency-Key: $(date +%s.%6N)-$v" \
    http://agent/v1/put \
    --json "{\"volume\":\"$v\",\"server\":\"s1\",\"epoch\":1,\"key\":\"k\",\"value\":\"$value\"}" | jq -r '.reason // .outcome'
done | sort | uniq -c | tee "$W/outcomes"
grep -qx ' *40 ok' "$W/outcomes"
