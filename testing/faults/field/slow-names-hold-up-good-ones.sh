#!/usr/bin/env bash
# Nodes have host names, as in docs/deployment.md. A far zone is cut off, and look-ups of ITS names time out, since its name
# servers are behind the same cut. The near zone's names resolve at once. An agent in the near zone restarts.
# Right: the agent has its volume's location, and reaches 6 of its 7 members, so its promote is granted at once.
# CONTROL=1: the far zone is cut off just the same, but its names still resolve.
# ALL=1: no name resolves; the agent knew every address before its restart.
LIMIT=300
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../disks.sh"
source "$(dirname "$0")/dns.sh"
far=$(seq 8 $((7 + ${FAR:-12})))
{
  echo node,zone,rack,machine,address
  for i in $(seq 7); do echo "n$i,near,r$((i % 3)),m$i,n$i.near.test:7400"; done
  for i in $far; do echo "n$i,far,f$((i % 3)),m$i,n$i.far.test:7400"; done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,near,r0 s2,near,r1 >"$W/servers.csv"
t init "$W/nodes.csv" --max-volumes 2000 --no-wait >/dev/null 2>&1
for i in $(seq 7) $far; do JVM=-Xmx128m start "n$i" --bind "127.0.1.$i:7400"; done
found 20
start_agent s2
for i in $(seq 20); do ask "/v1/read?volume=v$i" >/dev/null; done
(($(t explain v1 | grep -c "^n[1-7] ") >= 6)) || {
  echo "set-up failed: the cell is not in the near zone"
  exit 2
}
sleep 3
crash $(printf 'n%s ' $far)
if [[ ${CONTROL:-} != 1 ]]; then [[ ${ALL:-} == 1 ]] && echo silent:test || echo silent:far; fi >"$W/dns"
echo "the running agent: $(promote v2)"
restart_agent
began=$SECONDS
until
  answer=$(promote v1)
  echo "after $((SECONDS - began)) s: $answer"
  [[ $answer == *'"ok"'* ]] || ((SECONDS - began > 60))
do :; done
echo "/readyz: $(ask /readyz)"
grep -v "hardware address" "$W/agent.log" | cut -c1-250
[[ $answer == *'"ok"'* ]] && ((SECONDS - began < 5))
