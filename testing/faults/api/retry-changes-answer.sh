#!/usr/bin/env bash
# No faults. A keyed request is answered, a server is barred or a name is used again, and the same key is sent to another node.
# Right: each retry gets the first answer, or unknown (api.md, Retries). CONTROL=1 bars nobody and creates nothing again.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
fleet 7
for n in $nodes; do start $n; done
found 3
whole 30 || exit 2
token=$(t token operator me 2>/dev/null)
bad=0
key() { K=$(date +%s.%N)-$RANDOM; }
ask() { curl -s -w ' %{http_code}' -H "Authorization: Bearer $token" -H "Idempotency-Key: $K" "http://127.0.1.$1:7400/v1/$2" --json "$3" | tr -d '\n' | sed 's/,"message":"[^"]*"//'; }
same() {
  printf '%s\n  first: %s\n  retry: %s\n' "$@"
  [[ $2 == "$3" || $3 == *'"unknown"'* ]] || {
    echo "  DIFFERENT"
    bad=1
  }
}
trigger() { [[ ${CONTROL:-} ]] || t "$@" >/dev/null 2>&1; }

key
body='{"volume": "new", "primary": "s1", "secondary": "s3"}'
first=$(ask 1 create "$body")
[[ $first == *'"ok"'* ]] || exit 2
trigger bar s3
same "create, whose secondary is then barred" "$first" "$(ask 2 create "$body")"
echo "  the volume: $(t read new 2>&1)"

key
body='{"volume": "v1", "server": "s1", "epoch": 1, "secondary": "s3"}'
first=$(ask 1 attach "$body")
trigger unbar s3
same "attach of the barred server, which is then unbarred" "$first" "$(ask 2 attach "$body")"

t delete v2 >/dev/null 2>&1 || exit 2
key
body='{"volume": "v2", "server": "s1", "epoch": 1, "key": "k", "value": "v"}'
first=$(ask 1 put "$body")
trigger create v2 s2 s1
same "put to a deleted volume, whose name is then used again" "$first" "$(ask 2 put "$body")"
exit $bad
