#!/bin/bash
# The rows of a deletion that a node missed are not counted. It takes 13 minutes, since others keep their rows for ten.
# n1 is off while 700 volumes with one copy are deleted, and returns 11 minutes later. CONTROL=1: it returns at once.
# shellcheck disable=SC1091,SC2154,SC2034
LIMIT=${LIMIT:-1000}
. "$(dirname "$0")/../lib.sh"
fail() {
  echo "set-up failed: $*"
  exit 2
}
fleet 7
for n in $nodes; do start "$n" --api-security PROXIED; done
found 10
{
  echo volume,primary,secondary
  seq -f 'gone%g,s3,' 700
} >"$W/gone.csv"
t create --csv "$W/gone.csv" >/dev/null 2>&1 || fail create
token=$(t token operator me 2>/dev/null) || fail token
whole 60 || fail "not healthy"
stop n1
python3 -B -c '
import api, sys
c = api.Conn("127.0.1.2:7400", sys.argv[1])
sys.exit(any(c.call("delete", {"volume": "gone%d" % i}, key=api.key())[0] != 200 for i in range(1, 701)))' "$token" || fail delete
[[ ${CONTROL:-} ]] || sleep "${AWAY:-650}"
start n1 --api-security PROXIED
metric() {
  for i in $(seq 7); do curl -s -H "Authorization: Bearer $token" "http://127.0.1.$i:7400/metrics"; done |
    awk -v name="$1" '$1 ~ name { sum += $NF } END { print sum + 0 }'
}
for i in 1 2 3; do
  sleep 30
  t status >"$W/status"
  echo "$((i * 30)) s after the return: the metrics count $(metric '^tidepool_cells[{]') cells"
  grep -E '^n[12] |cells, for|only one copy' "$W/status"
done
t list --one-copy >"$W/list" 2>&1 || fail list
echo "list --one-copy: $(cat "$W/list")"
grep -q gone "$W/list" && fail "a deleted volume is listed"
t what-if node:n2 | grep 'volumes:'
if grep -q 'only one copy' "$W/status"; then
  echo "BUG: deleted volumes are counted as volumes with one copy"
  exit 1
fi
exit 0
