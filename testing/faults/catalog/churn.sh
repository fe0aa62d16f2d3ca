#!/bin/bash
# A load with a checker, and no find: creations, deletions and reuses in one nearly full shard, which keeps folding,
# beside lists and a follow, while nodes are killed, paused, cut off, wiped and drained. RUN is its length in seconds.
LIMIT=${LIMIT:-420}
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
export RUN=${RUN:-200}
fleet 10
for n in $nodes; do start $n --api-security PROXIED; done
found 50
python3 "$(dirname "$0")/churn.py" names >"$W/fill.csv"
t create --csv "$W/fill.csv" 2>&1 | tail -2 | cut -c1-200
export TOKEN=$(t token operator me 2>/dev/null)
./tidepool follow s2 --json >"$W/follow" 2>&1 &
pid[follow]=$!
python3 "$(dirname "$0")/churn.py" run &
load=$!
end=$((SECONDS + RUN - 15))
while ((SECONDS < end)); do
  i=$((RANDOM % 10 + 1))
  j=$((i % 10 + 1))
  k=$((RANDOM % 6))
  echo "$SECONDS fault $k n$i n$j"
  case $k in
    0)
      crash n$i n$j
      sleep 4
      start n$i --api-security PROXIED
      start n$j --api-security PROXIED
      ;;
    1)
      kill -STOP ${pid[n$i]} ${pid[n$j]}
      sleep 6
      kill -CONT ${pid[n$i]} ${pid[n$j]}
      ;;
    2)
      sever "{ 127.0.1.$i, 127.0.1.$j }" 127.0.1.0/24
      sleep 7
      sever
      ;;
    3) whole 10 && {
      crash n$i
      drop_marks n$i
      rm -rf "$W/n$i"
      start n$i --api-security PROXIED
      sleep 8
    } ;;
    4)
      timeout 30 ./tidepool drain n$i n$j 2>&1 | tail -1
      t undrain n$i n$j >/dev/null 2>&1
      ;;
    5) sleep 3 ;;
  esac
  sleep 5
done
wait $load
rc=$?
t status | cut -c1-220 | head -30
grep -ih 'error\|exception\|severe' "$W"/n*.log | cut -c1-200 | head
exit $rc
