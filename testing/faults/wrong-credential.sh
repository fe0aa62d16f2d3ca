#!/usr/bin/env bash
# A renewal job copies the wrong file over a running agent's good credential: another server's, or a reader's.
# The agent would refuse either at its start.
# Right: it keeps the credential that it has, and its server can still fail over.
LIMIT=${LIMIT:-98}
. "$(dirname "$0")/lib.sh"

fleet 7
for n in $nodes; do start $n --no-api; done
found 5
t credential issue server --all --days 1 --out "$W" >/dev/null
t credential issue reader hosts --prefix= --days 1 --out "$W" >/dev/null
install -m 600 "$W/s2.credential" "$W/in-use"
./tidepool agent --server s2 --cluster "$W/in-use" --data "$W/agent" --no-rehearsal >"$W/agent.log" 2>&1 &
pid[agent]=$!
ask() { curl -s --unix-socket "$W/agent/agent.sock" "http://agent/$1" "${@:2}"; }
until ask readyz -f >/dev/null; do sleep 0.2; done
v=0 bad=0
for name in s2 s3 hosts; do
  install -m 600 "$W/$name.credential" "$W/next"
  mv "$W/next" "$W/in-use"
  sleep 4
  said=$(ask v1/promote --json "{\"volume\": \"v$((++v))\", \"server\": \"s2\", \"epoch\": 1}")
  echo "the file of $name: /readyz $(ask readyz -o /dev/null -w '%{http_code}'), promote $said"
  [[ $said == *'"ok"'* ]] || bad=$((bad + 1))
done
grep -h 'Now using' "$W/agent.log"
t status 2>&1 | head -1
((bad == 0))
