#!/usr/bin/env bash
# One of seven nodes is paused, and a create is sent to another with Tidepool-Timeout-Ms: 500.
# Right: it is answered in about that time (api.md: "A node tries for 10 s, or for Tidepool-Timeout-Ms"). CONTROL=1 pauses none.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
fleet 7
for n in $nodes; do start $n; done
found 3
whole 30 || exit 2
token=$(t token operator me 2>/dev/null)
bad=0
ask() { curl -s -w ' %{time_total}' -H "Authorization: Bearer $token" -H 'Tidepool-Timeout-Ms: 500' "http://127.0.1.1:7400/v1/$1" --json "$2" | tr -d '\n'; }
ask create '{"volume": "warm", "primary": "s1", "secondary": "s2"}' | grep -q '"ok"' || exit 2
[[ ${CONTROL:-} ]] || kill -STOP "${pid[n7]}"
for i in 1 2 3; do
  said=$(ask create "{\"volume\": \"new$i\", \"primary\": \"s1\", \"secondary\": \"s2\"}")
  echo "${said:0:60} after ${said##* } s"
  awk -v s="${said##* }" 'BEGIN { exit s > 1.5 }' || bad=1
done
exit $bad
