#!/bin/bash
# s2 takes a volume over. The deposed s1 sends a keyed transaction that reads `k`, and is refused. s2 then puts `k`, which
# leaves the record as it is, and s1 repeats its request with the same key.
# Right: both are refused, with the same values. A server with no copy gets none (docs/api.md, "Retries").
# CONTROL=1 leaves the takeover out, and the refused server is the secondary, which has a copy.
. "$(dirname "$0")/../lib.sh"
fleet 7
for n in $nodes; do start "$n" --no-api; done
found 1
if [[ ${CONTROL:-} ]]; then
  caller=s2 primary=(--server s1 --epoch 1)
else
  caller=s1 primary=(--server s2 --epoch 2)
  t promote v1 --server s2 --epoch 1 || exit 2
fi
./tidepool agent --server $caller --data "$W/agent" --no-rehearsal >"$W/agent.log" 2>&1 &
pid[agent]=$!
api() { curl -s -m 15 --unix-socket "$W/agent/agent.sock" "$@"; }
end=$((SECONDS + 60))
until api 'http://agent/v1/read?volume=v1' | grep -q '"ok"'; do
  ((SECONDS < end)) || exit 2
  sleep 0.5
done
t put v1 "${primary[@]}" k first || exit 2
sleep 2
key=$(date +%s.%N)-1
try() {
  api http://agent/v1/transact -H 'Content-Type: application/json' -H "Idempotency-Key: $key" \
    -d '{"volume":"v1","server":"'$caller'","epoch":1,"reads":["k"],"writes":[{"key":"j","value":"x"}]}'
}
first=$(try)
t put v1 "${primary[@]}" k second || exit 2
again=$(try)
printf '%s\n' "first try: $first" "repeat:    $again"
[[ ! ${CONTROL:-} || $first == *'"first"'* ]] || exit 2
[[ $first == *'"refused"'* && $again == "$first" ]] || {
  echo "BUG: a try is not refused, or the repeat has other values beside the same record"
  exit 1
}
echo OK
