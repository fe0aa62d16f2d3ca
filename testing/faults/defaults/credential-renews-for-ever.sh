#!/usr/bin/env bash
# An agent has a credential of 400 days. It and the nodes are started again and again, each time 250 days later.
# Right: it is renewed twice, and has expired on day 1,000. AGENT names another checkout for the agent.
LIMIT=400
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
fake=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || broken "faketime is needed"
cluster
t credential issue server s1 --days 400 --out "$W" >/dev/null
for day in 250 500 750 1000; do
  stop $nodes
  WRAP="env LD_PRELOAD=$fake FAKETIME=+${day}d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1" start_all
  whole 60
  "${AGENT:-.}/tidepool" agent --server s1 --data "$W/agent" --cluster "$W/s1.credential" --no-rehearsal >"$W/agent.log" 2>&1 &
  pid[agent]=$!
  sleep 15
  answer=$(curl -s --unix-socket "$W/agent/agent.sock" 'http://agent/v1/read?volume=v1')
  stop agent
  echo "day $day: $(grep -h '^expires' "$W"/agent/*credential*) $answer"
  ((day == 1000)) || [[ $answer == *'"ok"'* ]] || bug "it ended too soon"
done
[[ $answer == *credential_expired* ]] || bug "it still works"
