#!/usr/bin/env bash
# A rack's four nodes are down, so repair waits for them. The operator runs `drain n3`, which waits for n3. Then n3 starts, while
# its three neighbours stay down. Its cells have silent members, so none of its seats can move.
# Right: `drain` does not say "drained". "Once drain has returned, its nodes can be stopped and every volume is still found."
# It is a race with the node's start, so there are up to 12 tries. CONTROL=1 starts n3 first, and runs `drain` once it is up.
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
for try in $(seq "${TRIES:-12}"); do
  if [[ ${CONTROL:-} ]]; then
    start n3 --no-api
    sleep 10
  fi
  t drain n3 --patience 12 >"$W/drain" 2>&1 &
  drain=$!
  sleep 4
  [[ ${CONTROL:-} ]] || start n3 --no-api
  wait $drain
  code=$?
  echo "try $try: drain exited with $code: $(tail -1 "$W/drain")"
  if ((code == 0)); then
    sleep 8
    t status | grep '^n3 '
    echo "while n3 runs: $(t read w1 2>&1)"
    stop n3
    said=$(t read w1 2>&1)
    code=$?
    echo "after n3 was stopped: $said"
    exit $((code != 0))
  fi
  t undrain n3 >/dev/null
  sleep 1
  stop n3
done
