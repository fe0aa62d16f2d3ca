#!/usr/bin/env bash
# Volumes move from zone z1 to z2 within 10 s, and their cells follow. The new secondary reads each volume once it is attached, as the
# documents ask. 45 s later z1 goes dark, and the secondary promotes. Its agent still has the old members.
# Right: every promote takes under 500 ms. CONTROL=1 reads the volumes again after the cells have moved.
# WATCH=1 keeps a watch open on each volume.
LIMIT=${LIMIT:-280}
source "$(dirname "$0")/../lib.sh"
nodes=$(seq -f n%g 14)
{
  echo node,zone,rack,machine,address
  for i in $(seq 14); do
    z=$((i > 7 ? 2 : 1))
    echo "n$i,z$z,r$z$((i % 4)),m$i,127.0.$z.$i:7400"
  done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,z1,r11 s2,z1,r12 s3,z2,r21 s4,z2,r22 >"$W/servers.csv"
t init "$W/nodes.csv" --max-volumes 20000 --no-wait >/dev/null 2>&1
for n in $nodes; do start "$n"; done
found 40
t credential issue server s4 --days 1 --out "$W" >/dev/null || exit 2
./tidepool agent --server s4 --cluster "$W/s4.credential" --data "$W/agent" --bind 127.0.2.100 --zone z2 --rack r22 >"$W/agent.log" 2>&1 &
pid[agent]=$!
token=$(t token operator test 2>/dev/null)
sleep 10
each() { # One connection, so that all three steps end before any cell follows.
  local v calls=()
  for v in $(seq 40); do
    calls+=(--next -sf -o /dev/null --cacert "$W/cluster.crt" -H "Authorization: Bearer $token" -H "Idempotency-Key: $EPOCHREALTIME-$v"
      "https://127.0.2.8:7400/v1/$1" --json "{\"volume\": \"v$v\", $2}")
  done
  curl --fail-early "${calls[@]:1}" || exit 2
}
agent() { curl -s --unix-socket "$W/agent/agent.sock" "$@"; }
reread() { agent -f "http://agent/v1/read?volume=v[1-40]" >/dev/null || exit 2; }
began=$SECONDS
each attach '"server": "s1", "epoch": 1, "secondary": "s3"'
each switchover '"server": "s1", "epoch": 2'
each attach '"server": "s3", "epoch": 4, "secondary": "s4"'
reread
((SECONDS - began < 10)) || {
  echo "the move was too slow"
  exit 2
}
[[ -z ${WATCH:-} ]] || agent -Z --parallel-immediate -H 'Tidepool-Timeout-Ms: 60000' "http://agent/v1/watch?epoch=5&volume=v[1-40]" >/dev/null 2>&1 &
sleep 45
for v in v1 v20 v40; do t explain "$v" | grep -q ' z1/' && {
  echo "the cell of $v has not followed"
  exit 2
}; done
[[ -z ${CONTROL:-} ]] || reread
nft 'table ip cut { chain in { type filter hook input priority 0; ip daddr 127.0.1.0/24 drop; }; }' || exit 2
waits=()
for v in $(seq 40); do
  agent -o /dev/null -w '%{time_total} %{http_code}\n' http://agent/v1/promote --json "{\"volume\": \"v$v\", \"server\": \"s4\", \"epoch\": 5}" >>"$W/waits" &
  waits+=($!)
done
wait "${waits[@]}"
sort -n "$W/waits" | awk '{ ms[NR] = $1 * 1000; ok += $2 == 200 }
  END { printf "%d of %d granted; least %.0f ms, median %.0f ms, most %.0f ms\n", ok, NR, ms[1], ms[NR / 2], ms[NR]; exit ok < NR || ms[NR] > 500 }'
