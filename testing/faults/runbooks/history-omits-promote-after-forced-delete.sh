#!/bin/bash
# s2 promotes v1, and then v1 is deleted by force. No node has any fault.
# Right: `history` shows the promote, or has a row that says that changes may be missing. CONTROL=1 deletes without force.
. "$(dirname "$0")/common.sh"
cluster 7 2
SHOW=5
must promote v1 --server s2 --epoch 1
must delete $([[ -n $CONTROL ]] || echo --force) v1
say history v1
grep -qE 'Z +promote +2 |may be missing' <<<"$out" && {
  echo OK
  exit 0
}
echo "BUG: the history ends with s1 as the primary, and marks no gap"
exit 1
