#!/bin/bash
# Drained nodes can be stopped, and every volume is still found: `list --server` is complete and `follow` gets current.
# Of 12 nodes, n1 is drained and left running. Then n2 to n5 are drained and stopped. There is no fault.
# CONTROL=1 drains all five in one command, so that n1's old rows name none of the nodes that stop.
# shellcheck disable=SC1091,SC2154,SC2034
LIMIT=${LIMIT:-400}
. "$(dirname "$0")/../lib.sh"
fail() {
  echo "set-up failed: $*"
  exit 2
}
fleet 12
for n in $nodes; do start "$n"; done
found "${VOLUMES:-20000}"
whole 60 || fail "not healthy"
if [[ ${CONTROL:-} ]]; then
  t drain n1 n2 n3 n4 n5 >/dev/null 2>&1 || fail drain
else
  t drain n1 >/dev/null 2>&1 || fail "first drain"
  t drain n2 n3 n4 n5 >/dev/null 2>&1 || fail "second drain"
fi
stop n2 n3 n4 n5
sleep 20
t status | cut -c1-200
t list >"$W/all" 2>&1 || fail "the plain list is not complete"
echo "plain list: $(tail -1 "$W/all")"
bad=0
for i in 1 2 3; do
  t list --prefix v777 >"$W/list" 2>&1
  rc=$?
  echo "list --prefix v777 exits with $rc: $(tail -1 "$W/list")"
  ((rc == 0)) || bad=$((bad + 1))
  sleep 5
done
timeout 30 ./tidepool follow s3 >"$W/follow" 2>&1
echo "follow s3, in 30 s: $(cat "$W/follow")"
t remove-server s3
echo "remove-server of the unused s3 exits with $?"
if ((bad == 3)) || ! grep -q '^current' "$W/follow"; then
  echo "BUG: every cell is whole and only drained nodes are off, but lists with a condition and follow do not complete"
  exit 1
fi
exit 0
