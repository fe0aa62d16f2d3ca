#!/bin/bash
# s2 is removed. While n7 is cut off, it is added again, gets a new credential and becomes v1's secondary. Then three other
# nodes die, and s2's agent reaches the four members that are left, n7 among them.
# Right: its promote is granted, as it is with the cluster file. CONTROL=1 revokes s2 in place of removing it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
cluster 7 1
t promote v1 --server s1 --epoch 1 >/dev/null || broken promote
if [[ ${CONTROL:-} == 1 ]]; then t credential revoke server s2; else t remove-server s2; fi || broken removal
sever 127.0.1.7 127.0.1.1-127.0.1.6 127.0.1.7 127.0.0.1
t add-servers "$W/servers.csv" || {
  echo "add-servers says that it must be run again"
  exit 0
}
t unbar s2 && t credential issue server s2 --days 90 --out "$W/keys" >/dev/null || broken "the new credential"
agent s2 --bind 127.0.2.2
t attach v1 --server s1 --epoch 2 s2 || broken attach
ready() { ask s2 'v1/read?volume=v1' | grep -q '"secondary":"s2"' && ask s2 readyz -f -o /dev/null; }
await 20 ready || broken "the agent is not ready"
crash n1 n2 n3
for try in 1 2 3; do
  answer=$(ask s2 v1/promote -H 'Tidepool-Timeout-Ms: 5000' --json '{"volume":"v1","server":"s2","epoch":3}')
  echo "with the credential: $answer"
  [[ $answer == *'"outcome":"ok"'* ]] && exit 0
done
./tidepool agent --server s2 --data "$W/afile" --bind 127.0.2.2 --no-rehearsal >/dev/null 2>&1 &
pid[afile]=$!
await 30 ask file healthz -o /dev/null || broken "the second agent"
stop afile
cp "$W/as2/locations" "$W/afile/"
./tidepool agent --server s2 --data "$W/afile" --bind 127.0.2.2 --no-rehearsal >/dev/null 2>&1 &
pid[afile]=$!
await 30 ask file healthz -o /dev/null || broken "the second agent"
answer=$(ask file v1/promote --json '{"volume":"v1","server":"s2","epoch":3}')
echo "with the cluster file, from the same address: $answer"
[[ $answer == *'"outcome":"ok"'* ]] || broken "the four members are no quorum"
echo "BUG: a good credential that reaches a quorum cannot fail over"
exit 1
