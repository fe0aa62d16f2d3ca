#!/usr/bin/env bash
# An agent whose machine cannot start a thread for 2 s (as at pids.max or threads-max), just as its server reads a new volume.
# Right: once the limit has passed the agent grants a promote, or else it has exited, so that its unit restarts it.
# Needs gcc. CONTROL=1 leaves the limit out.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../disks.sh"
gcc -shared -fPIC -o "$W/limits.so" "$(dirname "$0")/limits.c" -ldl || exit 2
ask() { curl -s -m 15 -w ' (HTTP %{http_code})\n' --unix-socket "$W/agent/agent.sock" "http://agent$1" "${@:2}"; }
fleet 7
for n in $nodes; do start "$n"; done
found 1
LD_PRELOAD=$W/limits.so NO_THREADS=$W/limit start_agent s2
t create new s1 s2 >/dev/null || exit 2
sleep 70 # Idle. The callback pool's threads end after 60 s.
[[ ${CONTROL:-} == 1 ]] || touch "$W/limit"
echo "read during the limit: $(ask '/v1/read?volume=new')"
sleep 2
rm -f "$W/limit"
sleep 15
answer=$(ask /v1/promote --json '{"volume": "v1", "server": "s2", "epoch": 1}')
echo "promote 15 s after it: $answer"
echo "/healthz: $(ask /healthz)"
echo "/readyz: $(ask /readyz)"
grep -v 'hardware address' "$W/agent.log" | cut -c1-200
kill -0 "${pid[agent]}" 2>/dev/null || {
  echo "the agent has exited"
  exit 0
}
[[ $answer == *'"ok"'* ]]
