#!/usr/bin/env bash
# Three nodes restart, ten times over. Each time the operator waits for `status` to exit with 0, and then calls their ports.
# Right: every port answers. CONTROL=1 waits 5 s more.
LIMIT=${LIMIT:-240}
. "$(dirname "$0")/../lib.sh"

fleet 9
for n in $nodes; do start "$n"; done
found 100
closed=0
for round in $(seq 10); do
  stop n1 n4 n7
  for n in n1 n4 n7; do start $n; done
  end=$((SECONDS + 60))
  until t status >"$W/status" 2>&1; do ((SECONDS < end)) || exit 2; done
  [[ -z ${CONTROL:-} ]] || sleep 5
  for i in 1 4 7; do
    (: <>"/dev/tcp/127.0.1.$i/7400") 2>/dev/null && continue
    echo "round $round: n$i refuses connections, after: $(head -n 1 "$W/status")"
    closed=1
  done
done
exit $closed
