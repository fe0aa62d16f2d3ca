#!/usr/bin/env bash
# Twelve Java clients and keyed HTTP callers race on a few volumes, while the network loses, delays, repeats and reorders
# datagrams, and nodes are drained, paused, killed and restarted. Right: check.py finds a serial order. CONTROL=1: no faults.
# RUN (seconds), VOLUMES, WINDOW, NODES, WEATHER (mild, reach or wild), FAULTS and KEEP (a folder) change the run.
export LIMIT=$((${RUN:-80} + 130))
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
RUN=${RUN:-80} VOLUMES=${VOLUMES:-12} NODES=${NODES:-9}
read -ra faults <<<"${FAULTS:-drain drain pause kill}"
faulty_network
fleet $NODES
for n in $nodes; do start $n; done
found $VOLUMES
whole 60 || fail status
credentials
t credential issue reader hosts --prefix= --days 9 --out "$W/cred" >/dev/null 2>&1 || fail reader
export TOKEN=$(t token operator me 2>/dev/null)
for s in 1 2 3; do
  agent s$s 127.0.2.$s
  export TOKEN_s$s=$(t token server s$s --days 9 2>/dev/null)
done
(program Load "$W" $RUN $VOLUMES ${WINDOW:-4}) >"$W/load.log" 2>&1 &
load=$!
/usr/bin/python3 "$here/keyed.py" $RUN $VOLUMES $NODES ${KEYED:-4} &
keyed=$!
end=$((SECONDS + RUN - 5)) made=0
if [[ ${CONTROL:-} != 1 ]]; then
  /usr/bin/python3 "$here/weather.py" $RUN $NODES ${WEATHER:-wild} &
  while ((SECONDS < end)); do
    n=n$((RANDOM % NODES + 1)) s=s$((RANDOM % 3 + 1)) f=${faults[RANDOM % ${#faults[@]}]}
    made=$((made + 1))
    echo "$(/usr/bin/python3 -c 'import time; print(time.monotonic_ns())') $f $n $s"
    case $f in
      drain)
        timeout 8 ./tidepool drain $n
        timeout 15 ./tidepool undrain $n
        ;;
      pause)
        kill -STOP ${pid[$n]}
        sleep $((RANDOM % 7 + 1))
        kill -CONT ${pid[$n]}
        ;;
      kill)
        kill -9 ${pid[$n]}
        wait ${pid[$n]}
        sleep $((RANDOM % 5))
        start $n
        sleep 3
        ;;
      drains)
        some=$(shuf -n $((NODES - 7)) <<<"$nodes")
        timeout 8 ./tidepool drain $some
        timeout 15 ./tidepool undrain $some
        ;;
      kills)
        some=$(shuf -n $((RANDOM % NODES + 1)) <<<"$nodes")
        for n in $some; do kill -9 ${pid[$n]}; done
        for n in $some; do
          wait ${pid[$n]}
          start $n
        done
        sleep 6
        ;;
      freeze)
        kill -STOP $load
        sleep $((RANDOM % 3 + 1))
        kill -CONT $load
        sleep 1
        ;;
      none) sleep 3 ;;
    esac
  done >"$W/faults.log" 2>&1
fi
wait $load $keyed
echo "$made faults of nodes"
grep -hE 'BAD|bug was contained|quarantined|Exception|AssertionError' "$W"/*.log | cut -c1-250 | head
t explain v1 2>&1 | head -4
[[ ${KEEP:-} ]] && mkdir -p "$KEEP" && cp "$W"/*.log "$W"/*.jsonl "$KEEP"
/usr/bin/python3 "$here/check.py" "$W"/*.jsonl
