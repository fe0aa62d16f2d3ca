#!/usr/bin/env bash
# s1, which is not barred, attaches the name barred:s1 in place of its real secondary, with its own token. No fault.
# Right: that is no storage server, so the attach is refused as no_such_server.
# CONTROL=1 names barred:s2. Needs curl.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
fleet 7
for n in $nodes; do start $n; done
found 1
whole 40 || {
  echo "set-up failed"
  exit 2
}
name=barred:s1
[[ ! ${CONTROL:-} ]] || name=barred:s2
answer=$(curl -s http://127.0.1.1:7400/v1/attach -H "Authorization: Bearer $(t token server s1 --days 1 2>/dev/null)" \
  -H "Idempotency-Key: $(date +%s.%N)-1" -H 'Content-Type: application/json' \
  -d "{\"volume\": \"v1\", \"server\": \"s1\", \"epoch\": 1, \"secondary\": \"$name\"}")
echo "$answer"
case $answer in *no_such_server*) exit 0 ;; *'"outcome":"ok"'*) exit 1 ;; *)
  echo "set-up failed"
  exit 2
  ;;
esac
