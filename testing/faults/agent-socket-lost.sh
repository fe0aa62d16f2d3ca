#!/usr/bin/env bash
# 1. A storage server's container has the agent's socket folder mounted, and the agent's unit is restarted. This plays
#    systemd's part: it removes a RuntimeDirectory at each stop, unless the unit has RuntimeDirectoryPreserve=yes.
# 2. The socket's file is deleted under a running agent.
# Right: 1. the container reaches the new agent. 2. The agent makes the socket again, or exits so that it is restarted.
LIMIT=${LIMIT:-98}
. "$(dirname "$0")/lib.sh"

fleet 7 # No node needs to run.
agent() {
  ./tidepool agent --server s2 --data "$W/agent" --socket "$W/run/agent.sock" --no-rehearsal >>"$W/agent.log" 2>&1 &
  pid[agent]=$!
  until answers run; do sleep 0.2; done
}
answers() { curl -sf -o /dev/null --unix-socket "$W/$1/agent.sock" http://agent/healthz; }
bad=0
mkdir -m 755 "$W/run" "$W/container"
agent
mount --bind "$W/run" "$W/container"
answers container || {
  echo "set-up failed"
  exit 2
}
stop agent
grep -q '^RuntimeDirectoryPreserve=yes' packaging/systemd/tidepool-agent.service || {
  rm -r "$W/run"
  mkdir -m 755 "$W/run"
}
agent
answers container || {
  echo "after the restart, the container sees no socket"
  bad=1
}
umount "$W/container"

rm "$W/run/agent.sock"
sleep 15
if ! answers run && kill -0 "${pid[agent]}" 2>/dev/null; then
  echo "15 s after its socket was deleted, the agent runs on unreachable. Its last line: $(tail -1 "$W/agent.log" | sed "s|$W/||")"
  bad=1
fi
exit $bad
