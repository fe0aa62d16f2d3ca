#!/usr/bin/env bash
# As drain-returns-at-once.sh, with `remove`. A rack's four nodes are down. The operator runs `drain --no-wait n3`, and a job that
# repeats `remove n3` until it is taken, since it is "refused unless it holds nothing". Then n3 starts, with 1,000 seats that cannot move.
# Right: `remove` is refused. It is a race with the node's start, so there are up to 16 tries. CONTROL=1 starts n3 first.
LIMIT=${LIMIT:-540}
. "$(dirname "$0")/../lib.sh"

fleet 12
echo s4,z,r0 >>"$W/servers.csv"
for n in $nodes; do start $n --no-api; done
found 100
{
  echo volume,primary,secondary
  seq -f 'w%g,s1,s4' 1000
} >"$W/more.csv" # Both copies are in that rack.
t create --csv "$W/more.csv" >/dev/null 2>&1 && whole 60 || {
  echo "set-up failed"
  exit 2
}

stop n3 n6 n9 n12
sleep 5
for try in $(seq "${TRIES:-16}"); do
  if [[ ${CONTROL:-} ]]; then
    start n3 --no-api
    sleep 8
  fi
  t drain --no-wait n3 >/dev/null
  (until t remove n3 >"$W/remove" 2>&1; do grep -q 'runs, and is not drained' "$W/remove" && exit 1; done) &
  job=$!
  sleep $((RANDOM % 2)).$((RANDOM % 10))
  [[ ${CONTROL:-} ]] || start n3 --no-api
  wait $job
  code=$?
  echo "try $try: $(tail -1 "$W/remove")"
  if ((code == 0)); then
    sleep 8
    echo "read w1: $(t read w1 2>&1)"
    t status | grep -v '^n[0-9]'
    exit 1
  fi
  t undrain n3 >/dev/null
  sleep 1
  stop n3
done
