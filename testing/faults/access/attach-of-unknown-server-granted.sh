#!/usr/bin/env bash
# s2, a Java client, fails over and then attaches a server that the cluster has never had. Between the two, the deposed
# s1 sends its own promote over HTTP with a request key, and is refused. All nodes are up, and nothing is cut.
# Right: the attach is refused as no_such_server.
# CONTROL=1 leaves out the promote of s1. Needs curl.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
here=$(cd "$(dirname "$0")" && pwd)
. "$(dirname "$0")/../lib.sh"
fleet 7
for n in $nodes; do start $n; done
found 10
whole 40 && t credential issue server s2 --days 1 --out "$W" >/dev/null || {
  echo "set-up failed"
  exit 2
}
export token=$(t token server s1 --days 1 2>/dev/null)
rival='curl -s http://127.0.1.1:7400/v1/promote -H "Authorization: Bearer $token" -H "Idempotency-Key: $(date +%s.%N)-1" \
  -H "Content-Type: application/json" -d "{\"volume\": \"$1\", \"server\": \"s1\", \"epoch\": 1}" | grep -q refused'
[[ ! ${CONTROL:-} ]] || rival=
lib=$(ls -dt .tidepool/builds/*/ | head -1)
java -XX:TieredStopAtLevel=1 -Xmx256m "-Djffi.boot.library.path=${lib}jni" -cp "${lib}tidepool.jar" "$here/Typo.java" \
  "$W/s2.credential" "$rival" 10 | tee "$W/out"
code=${PIPESTATUS[0]}
grep -q '^granted in' "$W/out" || {
  echo "set-up failed"
  exit 2
}
echo "v1: $(t read v1)"
echo "volumes that \`list --one-copy\` shows: $(t list --one-copy 2>/dev/null | grep -c '^v')"
exit $code
