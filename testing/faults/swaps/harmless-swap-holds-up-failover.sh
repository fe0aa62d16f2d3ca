#!/usr/bin/env bash
# n5 to n7 are drained to the rack of n8 to n10. n4 is cut off just after it has offered seats, so it alone votes for its swaps.
# That rack then loses touch with the other nodes, and n1 starts on an empty disk and refills. n5 to n7 die, and n4 is back.
# The agent reaches all seven nodes that run: four of each cell's members, and six of the seats that its swap would leave.
# Right: every volume can fail over within 40 s.
# CONTROL=1: n1 starts on its own disk. CONTROL=uncut: the cut ends as n5 to n7 die.
# HOLD=20 shortens repair's hold, and so the wait. UNDRAIN=1 calls the drain off before the deaths. WAIT replaces the 40 s.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
say() { echo "[$SECONDS s] $*"; }
fail() {
  echo "set-up failed: $*"
  exit 2
}
must() { t "$@" >"$W/out" 2>&1 || fail "$* $(cat "$W/out")"; }
# stuck OPERATION [FIELDS]: the volumes for which it is not granted.
stuck() {
  local v
  for v in $(seq -f v%g 60); do
    curl -s --unix-socket "$W/agent/agent.sock" -H 'Tidepool-Timeout-Ms: 3000' "http://agent/v1/$1" \
      --json "{\"volume\":\"$v\"${2:-}}" | grep -q '"outcome":"ok"' || echo "$v" &
  done | xargs
}
old=127.0.1.1-127.0.1.7 driver=127.0.1.4 new=127.0.1.8-127.0.1.10

{
  echo node,zone,rack,machine,address
  for i in $(seq 10); do echo "n$i,z,r$((i < 8 ? i : 8)),m$i,127.0.1.$i:7400"; done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,z,r1 s2,z,r2 >"$W/servers.csv"
t init "$W/nodes.csv" --max-volumes 100 --no-wait >/dev/null 2>&1
for n in $(seq -f n%g 10); do start "$n" --no-api; done
must init "$W/nodes.csv" --servers "$W/servers.csv" --timeout 60
must drain rack:r8
found 60
start_agent s2
[[ -z $(stuck read) ]] || fail "a read"
[[ -z ${HOLD:-} ]] || must hold "$HOLD"
must repair stop
must undrain rack:r8
must drain n5 n6 n7 --no-wait

# Offers are known by their size. They are held up until n4 has its promises, and only n4's then pass.
nft -f - <<N || fail nft
table ip hold {
  counter offers {}
  chain own { type filter hook input priority 0; ip saddr $driver ip daddr $new meta length > 330 counter name offers drop; }
  chain rest { type filter hook input priority 0; ip saddr != $driver ip saddr $old ip daddr $new meta length > 330 drop; }
}
N
t repair start >/dev/null 2>&1 &
end=$((SECONDS + 30))
while nft list counter ip hold offers | grep -q 'packets 0 '; do
  ((SECONDS < end)) || fail "n4 offered no seat"
  sleep 0.02
done
sleep 0.2
sever $driver $old
nft flush chain ip hold own
sleep 1.2
crash n1
sever $driver $old $old $new
nft delete table ip hold
sleep 6
sever $driver 127.0.1.2-127.0.1.7 $driver 127.0.1.1 $old $new
[[ ${CONTROL:-} == 1 ]] || rm -r "$W/n1"
: >"$W/n1.log"
start n1 --no-api
end=$((SECONDS + 25))
until grep -q 'refilled' "$W/n1.log" || ((SECONDS >= end)); do sleep 0.05; done
grep refilled "$W/n1.log"
[[ ${CONTROL:-} == 1 ]] || grep -q refilled "$W/n1.log" || fail "no refill"
[[ -z ${UNDRAIN:-} ]] || t undrain n5 n6 n7
crash n5 n6 n7
if [[ ${CONTROL:-} == uncut ]]; then sever; else sever $old $new; fi
say "n5 to n7 are dead, and n4 is back"

promote=',"server":"s2","epoch":1'
end=$((SECONDS + ${WAIT:-40}))
while left=$(stuck promote "$promote") && [[ $left ]] && ((SECONDS < end)); do sleep 3; done
say "cannot fail over: ${left:-none}"
if [[ -z $left ]]; then
  # A pass counts only if some cell was bound to its swap.
  for v in $(seq -f v%g 60); do t explain "$v" | grep -q '^n8 ' && say "$v has moved" && exit 0; done
  fail "no swap was half voted"
fi
t status | head -1
t explain "${left%% *}"
sever
sleep 10
say "once the cut has ended: $(stuck promote "$promote")"
exit 1
