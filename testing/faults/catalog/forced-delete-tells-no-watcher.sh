#!/bin/bash
# A `follow` that says `current` shows a creation some 30 ms after its answer. This allows 3 s, with no fault.
# Three volumes in turn are deleted with --force and created again, while s1 is followed. CONTROL=1 deletes them plainly.
. "$(dirname "$0")/../lib.sh"
fail() {
  echo "set-up failed: $*"
  exit 2
}
fleet 7
for n in $nodes; do start $n; done
found 3
./tidepool follow s1 >"$W/stream" 2>&1 &
pid[follow]=$!
for i in $(seq 40); do
  grep -q '^current' "$W/stream" && break
  sleep 0.5
done
grep -q '^current' "$W/stream" || fail "never current"
force=--force
[[ ${CONTROL:-} ]] && force=
late=0
for v in v1 v2 v3; do
  t delete $force $v >/dev/null || fail delete
  made=$(t create $v s1 s3) || fail create
  from=${EPOCHREALTIME/./}
  for i in $(seq 600); do
    grep -q "held $v: ${made#ok: }" "$W/stream" && break
    sleep 0.05
  done
  ms=$(((${EPOCHREALTIME/./} - from) / 1000))
  echo "the new $v showed after $ms ms"
  ((ms > 3000)) && late=1
done
cat "$W/stream"
((late)) && {
  echo "BUG: a current stream showed the deleted volume, and not the new one"
  exit 1
}
exit 0
