#!/usr/bin/env bash
# Seven healthy nodes. Keyed attaches of a barred and of a removed server are refused as "barred". One of an unknown server is
# not applied, as "no_such_server", which binds nothing. The servers are unbarred and added, and the calls are retried with their keys.
# Right: the records are unchanged, so each refusal comes again as it was, and the third call is granted (docs/catalog.md).
# Bug: "condition_failed", with a record in which every condition holds.
# CONTROL=1 leaves out the unbar and the additions. Needs curl and jq.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"

fleet 7
for n in $nodes; do start $n; done
found 3
whole 60 && t bar s3 >/dev/null 2>&1 || {
  echo "set-up failed"
  exit 2
}
printf '%s\n' server,zone,rack s8,z,r0 >"$W/more.csv"
{ t add-servers "$W/more.csv" && t remove-server s8; } >/dev/null 2>&1 || {
  echo "set-up failed"
  exit 2
}
token=$(t token operator me 2>/dev/null) key=$(date +%s.%N)-1
attach() {
  curl -s "http://127.0.1.$1:7400/v1/attach" -H "Authorization: Bearer $token" -H "Idempotency-Key: $key" \
    -H 'Content-Type: application/json' -d "{\"volume\": \"$2\", \"server\": \"s1\", \"epoch\": 1, \"secondary\": \"$3\"}" | jq -c 'del(.message, .retry_after_ms)'
}
first=$(
  attach 1 v1 s3
  attach 1 v2 s8
) unknown=$(attach 1 v3 s9)
printf '%s\n' first: "$first" "$unknown"
[[ $first == *refused*barred*refused*barred* && $unknown == *not_applied*no_such_server* ]] || {
  echo "set-up failed"
  exit 2
}
if [[ ${CONTROL:-} != 1 ]]; then
  echo s9,z,r0 >>"$W/more.csv"
  { t unbar s3 && t add-servers "$W/more.csv"; } >/dev/null 2>&1 || {
    echo "set-up failed"
    exit 2
  }
  unknown='{"outcome":"ok","record":{"epoch":2,"primary":"s1","secondary":"s9"}}'
fi
sleep 2
again=$(
  attach 1 v1 s3
  attach 1 v2 s8
) third=$(attach 1 v3 s9)
printf '%s\n' retried: "$again" "$third"
[[ $first == "$again" && $third == "$unknown" ]]
