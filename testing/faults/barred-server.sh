#!/usr/bin/env bash
# s3 has lost its data and is barred. It is the only copy of one volume, and an attach that names it is under way in
# another, from an agent that is paused. Its credential is revoked too. Needs curl and nft.
# Right: after `bar`, s3 is granted nothing. After `credential revoke`, its token does not work either.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/lib.sh"
. "$(dirname "$0")/disks.sh"
post() { curl -s -H 'Content-Type: application/json' -H "Idempotency-Key: $(date +%s.%N)-$RANDOM" "$@"; }
agent() { post --unix-socket "$W/agent/agent.sock" -H 'Tidepool-Timeout-Ms: 60000' "http://agent/v1/$1" -d "$2"; }

fleet 7
for n in $nodes; do start $n; done
found 20
whole 30
start_agent s1
t create alone s3 >/dev/null
token=$(t token server s3 --days 90 2>/dev/null)
agent read '{"volume": "v2"}' >/dev/null
agent attach '{"volume": "v1", "server": "s1", "epoch": 1, "secondary": "s3"}' | grep -q '"ok"' || {
  echo "set-up failed"
  exit 2
}
sever $client "{ $n1, $others }"
agent attach '{"volume": "v2", "server": "s1", "epoch": 1, "secondary": "s3"}' >"$W/attach" &
asking=$!
sleep 0.5
kill -STOP "${pid[agent]}"
sever

t bar s3 2>&1 | head -3
t credential revoke server s3 2>&1
sleep 6
kill -CONT "${pid[agent]}"
wait $asking
echo "the attach that was under way: $(<"$W/attach")"
late=$(t promote v2 --server s3 --epoch 2 2>&1)
echo "s3 promotes there: $late"
alone=$(t promote alone --server s3 --epoch 1 2>&1)
echo "s3 promotes where it was the only copy: $alone"
whoami=$(curl -s -H "Authorization: Bearer $token" http://127.0.1.2:7400/v1/whoami)
echo "its token: $whoami"
put=$(post -H "Authorization: Bearer $token" http://127.0.1.2:7400/v1/put -d '{"volume": "alone", "server": "s3", "epoch": 2, "key": "k", "value": "v"}')
echo "a put with its token: $put"
[[ $late != ok:* && $alone != ok:* && $put != *'"outcome":"ok"'* ]]
