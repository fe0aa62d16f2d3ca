#!/bin/bash
# `up` is run several times at once, as by a cron job and an operator after a reboot. Later the operator runs `down`.
# Right: if `down` exits with 0, none of the nodes runs. CONTROL=1 runs them one after the other.
# It is a race, so it tries eight times.
. "$(dirname "$0")/common.sh"
options="--no-api --no-rehearsal --replicas 10000 --max-volumes 20000"
running() { grep -la -- "--data=$W/cluster.nodes/[n]" /proc/[0-9]*/cmdline 2>/dev/null | wc -l; }
SHOW=1 must up $options
must down
for try in 1 2 3 4 5 6 7 8; do
  for each in 1 2 3; do
    SHOW=1 say up $options >"$W/up$each.log" &
    [[ -z $CONTROL ]] || wait
  done
  wait
  cat "$W"/up?.log
  say down
  sleep 1
  (($(running) == 0)) || break
done
((rc == 0 && $(running) > 0)) && {
  echo "BUG: down exited with 0, and $(running) nodes still run"
  exit 1
}
echo OK
