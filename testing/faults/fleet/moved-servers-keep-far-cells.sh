#!/usr/bin/env bash
# Two storage servers were entered under the wrong zone. `add-servers` corrects that, and its help says that they are moved.
# Their real zone is then cut off from the other, with the servers and all of its nodes inside.
# Right: within 60 s of the correction their cells are in their zone, so a promote in the cut is granted.
# CONTROL=1 also drains and undrains one node, which has every node look for moves. Needs nft.
LIMIT=300
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../disks.sh"
source "$(dirname "$0")/common.sh"
layout a:a1:2 a:a2:2 a:a3:2 b:b1:2 b:b2:2 b:b3:2
printf '%s\n' x,a,a1 y,a,a2 >>"$W/servers.csv"
boot
volumes v 500 x y
whole 40 || bad_setup "not whole"
sleep 25 # Past the moves that follow a founding.
printf '%s\n' server,zone,rack x,b,b1 y,b,b2 >"$W/moved.csv"
t add-servers "$W/moved.csv" || bad_setup add-servers
[[ ${CONTROL:-} != 1 ]] || {
  t drain n6 --no-wait
  sleep 3
  t undrain n6
}
sleep 60
t status >"$W/status"
echo "status exits with $?: $(head -n 1 "$W/status")"
t what-if zone:a >"$W/what-if"
grep 'would keep their copies' "$W/what-if"
volume=$(sed -n 's/^Among those in trouble: \(v[0-9]*\).*/\1/p' "$W/what-if")
start_agent y
curl -s --unix-socket "$W/agent/agent.sock" "http://agent/v1/read?volume=${volume:=v1}" >/dev/null
t repair stop >/dev/null # Or the scrub might reach just this cell meanwhile.
sever 127.0.1.1-127.0.1.6 "{ $client, 127.0.1.7-127.0.1.12 }"
curl -s --unix-socket "$W/agent/agent.sock" http://agent/v1/promote --json "{\"volume\": \"$volume\", \"server\": \"y\", \"epoch\": 1}" |
  tee "$W/answer"
grep -q '"ok"' "$W/answer" && ! grep -q 'in trouble' "$W/what-if"
