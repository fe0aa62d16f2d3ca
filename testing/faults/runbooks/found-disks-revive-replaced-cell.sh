#!/bin/bash
# The seven nodes of zone a reboot onto empty folders, as when their disks are not mounted. `status` says LOST, and "Only a
# recovery ... helps", so the operator recovers v1, with s1 as its only copy in a new epoch. Then the disks are found,
# and the nodes are started on the right folders, as docs/storage.md says. All nodes reach each other throughout.
# Right: s2, which was off meanwhile, is not granted a promote from epoch 1.
# CONTROL=1 leaves the nodes on the new folders. HOW=delete runs `delete --force` in place of the recovery.
. "$(dirname "$0")/common.sh"
nodes=$(seq -f n%g 13) zone=$(seq -f n%g 7)
{
  echo node,zone,rack,machine,address
  for i in $(seq 13); do echo "n$i,$( ((i <= 7)) && echo a || echo b$((i % 2))),r$((i <= 4 ? i % 2 : i)),m$i,127.0.1.$i:7400"; done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,a,r0 s2,a,r1 >"$W/servers.csv"
t init "$W/nodes.csv" --max-volumes 20000 --no-wait >/dev/null 2>&1
for n in $nodes; do start $n; done
found 3
whole 60 || fail "not whole"
ask() { curl -s -m 15 --unix-socket "$W/agent/agent.sock" "http://agent/v1/$1" -H 'Content-Type: application/json' -d "$2"; }
agent() {
  ./tidepool agent --server s2 --data "$W/agent" --no-rehearsal >>"$W/agent.log" 2>&1 &
  pid[agent]=$!
  local end=$((SECONDS + 40))
  until curl -s --unix-socket "$W/agent/agent.sock" http://agent/healthz >/dev/null; do
    ((SECONDS < end)) || fail agent
    sleep 0.2
  done
}
must backup "$W/daily.tpb"
agent
ask read '{"volume":"v1"}' | grep -q '"ok"' || fail read
sleep 2
stop agent

stop $zone
drop_marks $zone
mkdir "$W/away" "$W/empty"
for n in $zone; do
  mv "$D/$n" "$W/away" # A node refuses another folder while it can see its own.
  start $n
done
end=$((SECONDS + 60))
until t status 2>&1 | grep -q 'LOST.* 3 cells'; do
  ((SECONDS < end)) || fail "no LOST"
  sleep 1
done
ONLY='HEALTHY|LOST|Only a' say status
if [[ ${HOW:-} == delete ]]; then
  must delete --force v1
  must create v1 s1
else must recover volumes --backup "$W/daily.tpb" --trust-records; fi
must read v1
if [[ -z $CONTROL ]]; then
  echo "The nodes of zone a are started on their right folders."
  stop $zone
  for n in $zone; do
    mv "$D/$n" "$W/empty"
    mv "$W/away/$n" "$D"
    start $n
  done
  sleep "${WAIT:-15}"
  ONLY='HEALTHY|Healthy|LOST|old disk' say status
fi
agent
answer=$(ask promote '{"volume":"v1","server":"s2","epoch":1}')
echo "s2 promotes from epoch 1: $answer"
[[ $answer == *'"outcome":"ok"'* ]] && {
  echo "BUG: a deposed copy has become primary, in a lower epoch"
  exit 1
}
echo OK
