#!/usr/bin/env bash
# Two callers poll one volume's watch at an agent, so their calls overlap. A third polls another volume alone.
# The agent is cut off from every node, and both volumes fail over.
# Right: the two are told of the trouble, as the third is, and do not go on getting `ok` with no news.
LIMIT=${LIMIT:-99}
. "$(dirname "$0")/lib.sh"

fleet 7
for n in $nodes; do start $n --no-api; done
found 2
./tidepool agent --server s1 --data "$W/agent" --bind 127.0.9.9 --no-rehearsal >"$W/agent.log" 2>&1 &
pid[agent]=$!
ask() { curl -s --unix-socket "$W/agent/agent.sock" "http://agent/$1" "${@:2}"; }
until ask readyz -f >/dev/null; do sleep 0.2; done
poll() { while ask "v1/watch?volume=$1&epoch=1" -H 'Tidepool-Timeout-Ms: 4000'; do :; done >"$W/$2"; }
poll v1 alone &
pid[alone]=$!
poll v2 first &
pid[first]=$!
sleep 2
poll v2 second &
pid[second]=$!
sleep 1
nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in ip saddr 127.0.9.9 drop; add rule inet cut in ip daddr 127.0.9.9 drop' || exit 2
for v in v1 v2; do t promote $v --server s2 --epoch 1; done
sleep 45
echo "45 s into the cut, a caller that is alone gets: $(tail -1 "$W/alone")"
echo "and one that shares its volume gets: $(tail -1 "$W/first")"
echo "/readyz: $(ask readyz)"
[[ $(tail -1 "$W/first") != *'"ok"'* ]]
