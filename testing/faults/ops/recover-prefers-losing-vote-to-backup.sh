#!/usr/bin/env bash
# A cut splits v1's cell 4:3. The secondary s2, on the small side, asks to promote and gets no answer. The primary s1, on the large
# side, is granted epoch 2, and a complete backup is taken. Then the four nodes are destroyed, and the runbook is followed with --backup.
# Right: v1 comes back with s1, whose grant is in the backup. s2 was never granted anything, and lacks s1's later blocks.
# CONTROL=1: s2 does not ask.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
large=127.0.1.1-127.0.1.4 small=127.0.1.5-127.0.1.7
seven 5
start_agent s2
sever $large $small $client $large
[[ ${CONTROL:-} ]] || echo "s2's promote: $(curl -s --unix-socket "$W/agent/agent.sock" -H 'Tidepool-Timeout-Ms: 2000' -H 'Content-Type: application/json' \
  -d '{"volume":"v1","server":"s2","epoch":1}' http://agent/v1/promote)"
stop agent
sever $large $small $client $small
must promote v1 --server s1 --epoch 1
must backup "$W/b.tpb"
t restore "$W/b.tpb" --plan "$W/saved.csv" >/dev/null
echo "the backup has: $(grep ^v1, "$W/saved.csv")"
crash n1 n2 n3 n4
sever
give_up_four
say recover volumes --backup "$W/b.tpb" --plan "$W/plan.csv"
echo "the plan has: $(grep ^v1, "$W/plan.csv")"
must recover volumes --backup "$W/b.tpb" --trust-records
must read v1
[[ $out == *'primary s1'* ]]
