#!/usr/bin/env bash
# Eight healthy nodes. The primary's Java client keeps WINDOW (default 64) puts of one volume under way, and attaches a
# secondary once, among them. Afterwards an operator sets another key of that volume, and then a member is killed.
# Right: writers are served oldest first (docs/protocol.md), and load never stops repair (docs/repair.md).
# Bug: a cas runs out its 10 s, and the dead member's seat takes two to four times as long to replace.
# CONTROL=1 leaves out the attach, and keeps the puts. Needs python3.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"

fleet 8
for n in $nodes; do start $n; done
found 20
whole 60 || {
  echo "set-up failed"
  exit 2
}
program Busy "$TIDEPOOL_CLUSTER" v1 "${WINDOW:-64}" \
  "$([[ ${CONTROL:-} == 1 ]] && echo false || echo true)" >"$W/busy" 2>&1 &
pid[busy]=$!
for _ in $(seq 60); do
  grep -q ready "$W/busy" && break
  sleep 0.5
done
grep -q ready "$W/busy" || {
  cat "$W/busy"
  echo "set-up failed"
  exit 2
}

TOKEN=$(t token operator me 2>/dev/null) /usr/bin/python3 - <<'P'
import sys
from agents import Node
answers = [Node(n).call("cas", True, volume="v1", key=f"other{n}", expected="", value="x") for n in (1, 2, 3)]
print(*(f"cas through a node: {answer}" for answer in answers), sep="\n")
sys.exit(any(answer["outcome"] != "ok" for answer in answers))
P
bad=$?

members() { t explain v1 2>&1 | grep -oE '^ *n[0-9]+' | tr -d ' ' | sort | xargs; }
before=$(members)
victim=${before%% *}
[[ $victim ]] || {
  t explain v1
  echo "set-up failed"
  exit 2
}
{
  kill -9 "${pid[$victim]}"
  wait "${pid[$victim]}"
} 2>/dev/null
died=$SECONDS
while [[ " $(members) " == *" $victim "* ]] && ((SECONDS - died < 40)); do sleep 1; done
now=$(members)
echo "$victim was killed. $((SECONDS - died)) s later the members are $now"
tail -1 "$W/busy"
if [[ " $now " == *" $victim "* ]]; then
  bad=1
  t status | head -12
  kill -9 "${pid[busy]}"
  stopped=$SECONDS
  while [[ " $(members) " == *" $victim "* ]] && ((SECONDS - stopped < 30)); do sleep 1; done
  echo "$((SECONDS - stopped)) s after the puts stopped the members are $(members)"
fi
exit $bad
