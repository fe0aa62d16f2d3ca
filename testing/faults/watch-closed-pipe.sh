#!/usr/bin/env bash
# `tidepool watch` prints into a pipe whose reader has gone, as in `tidepool watch v1 | head -1`.
# Right: it exits once it has failed to print a record.
LIMIT=${LIMIT:-98}
. "$(dirname "$0")/lib.sh"

fleet 7
for n in $nodes; do start $n --no-api; done
found 1
mkfifo "$W/pipe"
./tidepool watch v1 >"$W/pipe" &
pid[watch]=$!
head -1 "$W/pipe"
t promote v1 --server s2 --epoch 1
t attach v1 s1 --server s2 --epoch 2
sleep 5
! kill -0 "${pid[watch]}" 2>/dev/null || {
  echo "the watch still runs, two records after its reader left"
  exit 1
}
