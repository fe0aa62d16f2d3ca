#!/bin/bash
# s2's credential of 30 days expired two hours ago, and every node refuses it. n7, which was off for the last days, starts with
# its clock five hours slow, and for a moment reaches no other node. The holder starts an agent with the expired credential.
# Right: once n7 is stopped again, the six nodes with true clocks refuse that agent. CONTROL=1 gives n7 a true clock.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
fake=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || broken "faketime is needed"
back() { echo "env LD_PRELOAD=$fake FAKETIME=-$1h FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1"; }
WRAP=$(back $((30 * 24 + 2))) cluster 7 1
t credential issue server s2 --days 30 --out "$W/keys" | grep -o 'good until.*' || broken issue
stop $nodes
for n in n{1..6}; do start $n; done
expired() { t read v1 --cluster "$W/keys/s2.credential" --timeout 3 2>&1 | grep -q 'credential.expired'; }
await 40 t read v1 >/dev/null 2>&1 && expired || broken "the credential has not expired"
sever 127.0.1.7 127.0.1.1-127.0.1.6
if [[ ${CONTROL:-} == 1 ]]; then start n7; else WRAP=$(back 5) start n7; fi
sleep 5
agent s2
sleep 8
stop n7
sever
expired || broken "the file's credential is not refused"
answer=$(ask s2 v1/promote -H 'Tidepool-Timeout-Ms: 5000' --json '{"volume":"v1","server":"s2","epoch":1}')
echo "now: $(date -u +%FT%TZ); the agent's own copy: $(grep -s expires "$W/as2/credential")"
echo "promote: $answer"
[[ $answer == *credential_expired* ]] && exit 0
[[ $answer == *'"outcome":"ok"'* ]] || broken "no answer"
echo "BUG: one node has made an expired credential good on all nodes"
exit 1
