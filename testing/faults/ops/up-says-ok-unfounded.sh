#!/usr/bin/env bash
# The first `up` is interrupted (Ctrl-C, a closed terminal) once it has started the nodes, and is run again.
# Right: an `up` that exits with 0 leaves a cluster that works, or else it fails and says what to do.
# CONTROL=1: the first `up` is left to finish.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
./tidepool up --no-rehearsal --replicas 1000 --max-volumes 1000 >"$W/first" 2>&1 &
first=$!
end=$((SECONDS + 60))
until [[ $(ls "$W"/cluster.nodes/*/pid 2>/dev/null | wc -l) == 9 ]]; do
  ((SECONDS < end)) || fail up
  sleep 0.05
done
[[ ${CONTROL:-} ]] || kill $first
wait $first
SHOW=1 say up --no-rehearsal --replicas 1000 --max-volumes 1000 || exit 0
say create vol-1 s1 s2 && exit 0
say down
SHOW=1 say up --no-rehearsal --replicas 1000
say status
exit 1
