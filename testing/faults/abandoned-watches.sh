#!/usr/bin/env bash
# A storage server watches 300 volumes through its agent, with the long timeout that the guide advises. It crashes and
# restarts twice, so the connections of its earlier watches are closed.
# Right: a closed connection frees its watch, and every life of the server gets all 300.
LIMIT=${LIMIT:-98}
. "$(dirname "$0")/lib.sh"

fleet 7
for n in $nodes; do start $n --no-api; done
found 300
./tidepool agent --server s1 --data "$W/agent" --no-rehearsal >"$W/agent.log" 2>&1 &
pid[agent]=$!
until curl -sf -o /dev/null --unix-socket "$W/agent/agent.sock" http://agent/readyz; do sleep 0.2; done
life() {
  python3 - "$W/agent/agent.sock" <<'SERVER'
import select, socket, sys, time
calls = []
for i in range(1, 301):
    call = socket.socket(socket.AF_UNIX)
    call.connect(sys.argv[1])
    call.sendall(b"GET /v1/watch?volume=v%d&epoch=1 HTTP/1.1\r\nHost: agent\r\nTidepool-Timeout-Ms: 60000\r\n\r\n" % i)
    calls.append(call)
    time.sleep(0.003)
time.sleep(3)
print(sum(b" 429 " in call.recv(20) for call in select.select(calls, [], [], 0)[0]))
SERVER
}
total=0
for i in 1 2 3; do
  refused=$(life)
  total=$((total + refused))
  echo "life $i: $refused of 300 watches are refused as overloaded"
  sleep 2
done
((total == 0))
