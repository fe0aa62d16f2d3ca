#!/usr/bin/env bash
# Seven healthy nodes, and volumes with 1,000 bytes of keys. The primary hears nothing, and asks to be promoted. One
# thread of the secondary's Java client sends a promote, right behind it the attach for the next epoch, and later a read. Its
# datagrams are lost for 250 ms around the promote's grant.
# Right: "One Java client's writes to a volume keep their order" (docs/protocol.md), so the attach is not refused after the
# promote was granted. CONTROL=1 gives the volumes 10 bytes of keys, so that members send no outline.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
faulty_network
fleet 7
for n in $nodes; do start $n; done
found 8
whole 60 || fail status
credentials
(program Behind "$W" "$([[ ${CONTROL:-} == 1 ]] && echo 10 || echo 1000)") 2>"$W/err" | tee "$W/out"
grep -qE '^[0-9]+ of [1-9]' "$W/out" || {
  head "$W/err"
  fail "no promote was granted"
}
grep -q '^0 of' "$W/out"
