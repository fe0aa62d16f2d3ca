#!/usr/bin/env bash
# n1 votes for s2's takeover, and the reply waits in the socket of s2's paused agent. n1's disk is rolled back, and it
# catches up from all six partners, none of which has the vote. s1 is promoted by n1 and n5 to n7. Then the agent wakes,
# counts n1's reply as fresh, and gets three more votes from n2 to n4. Needs nft and curl.
# Right: epoch 2 has one primary. Waiting for four partners, or for all six, does not give that.
. "$(dirname "$0")/lib.sh"
. "$(dirname "$0")/disks.sh"

agent() { curl -s --unix-socket "$W/agent/agent.sock" "$@"; }

fleet 7
for n in $nodes; do start $n; done
found 20
whole 30
start_agent s2
sleep 8 # witnesses begin at protocol level 2

kill -STOP "${pid[n1]}"
sever $n1 $others $client $others
snapshot n1
agent http://agent/v1/promote -H 'Tidepool-Timeout-Ms: 60000' -H 'Content-Type: application/json' \
  -d '{"volume": "v1", "server": "s2", "epoch": 1}' >"$W/s2" &
asking=$!
sleep 0.3
kill -STOP "${pid[agent]}"
kill -CONT "${pid[n1]}"
sleep 1

crash n1
roll_back n1
drop_marks n1
: >"$W/n1.log"
sever
start n1
whole 25
head -1 "$W/status"
grep -h 'copied, restored\|finds that' "$W/n1.log" | tail -1

sever $left "$right" $client $left
first=$(insist 10 promote v1 --server s1 --epoch 1)
echo "n1 and n5 to n7, s1: $first"
sever $left "$right" $client "$right"
kill -CONT "${pid[agent]}"
sleep 5
sever
wait $asking
echo "n1's old reply and n2 to n4, s2: $(<"$W/s2")"
! { [[ $first == ok:* ]] && grep -q '"outcome":"ok"' "$W/s2"; }
