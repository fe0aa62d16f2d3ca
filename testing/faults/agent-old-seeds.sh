#!/usr/bin/env bash
# The nodes move to new addresses, a few at a time, and a running agent follows them. Its credential keeps the old seeds.
# Then the agent is restarted on its saved locations.
# Right: it still fails over, since "a client opened on that file needs no seed or catalog to promote".
LIMIT=${LIMIT:-99}
. "$(dirname "$0")/lib.sh"

fleet 7
for n in $nodes; do start $n --no-api; done
found 20
t credential issue server s2 --days 1 --out "$W" >/dev/null
ask() { curl -s --unix-socket "$W/agent/agent.sock" "http://agent/$1" "${@:2}"; }
agent() {
  ./tidepool agent --server s2 --cluster "$W/s2.credential" --data "$W/agent" --no-rehearsal >>"$W/agent.log" 2>&1 &
  pid[agent]=$!
  until ask healthz | grep -q '"held_volumes":[1-9]'; do sleep 0.2; done
}
promote() { ask v1/promote -H "Tidepool-Timeout-Ms: $2" --json "{\"volume\": \"$1\", \"server\": \"s2\", \"epoch\": 1}"; }
agent
v=0
for group in "n1 n2 n3" "n4 n5 n6" n7; do
  stop $group
  for n in $group; do sed -i "/^$n,/s/127.0.1/127.0.2/" "$W/nodes.csv"; done
  for n in $group; do start $n --no-api; done
  for n in $group; do until grep -q "listens on 127.0.2" "$W/$n.log"; do sleep 0.2; done; done
  echo "$group moved: $(promote v$((++v)) 30000)"
done
stop agent
agent
said=$(promote v10 10000)
echo "after the agent's restart: $said"
echo "new addresses in its saved locations: $(grep -ao '127\.0\.2\.[0-9]' "$W/agent/locations" | sort -u | wc -l) of 7"
[[ $said == *'"ok"'* ]]
