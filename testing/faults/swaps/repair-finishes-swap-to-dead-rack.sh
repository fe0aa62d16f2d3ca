#!/usr/bin/env bash
# n5 to n7 are drained to the rack of n8 to n10. n4 is cut off just after it has offered seats, so it alone votes for its swaps.
# That rack then dies. 6 s later n1 starts on an empty disk, and refills without n4, whose large datagrams it loses for 1.5 s.
# The others were cut off from most nodes until then, so they still take a dead newcomer to be up. Then the network is whole.
# Right: every cell can commit, the catalog's too, since six members have all their data and the seventh has refilled.
# CONTROL=1: n1 starts on its own disk. CONTROL=known: n1 is wiped, but n4 stays cut off until all know of the three deaths.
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
crash n1 n8 n9 n10
nft delete table ip hold
sleep 6
sever $driver 127.0.1.2-127.0.1.7
# The answers of n4 to the survey come late, so that n1 refills from the others.
nft add table ip late \; add chain ip late in '{ type filter hook input priority 0; }' \; \
  add rule ip late in ip saddr $driver ip daddr 127.0.1.1 meta length gt 600 drop || fail nft
[[ ${CONTROL:-} == 1 ]] || rm -r "$W/n1"
[[ ${CONTROL:-} != known ]] || sever $driver $old
: >"$W/n1.log"
start n1 --no-api
until grep -q 'listens on' "$W/n1.log"; do sleep 0.05; done
sleep 1.5
nft delete table ip late
end=$((SECONDS + 8))
until grep -q refilled "$W/n1.log" || ((SECONDS >= end)); do sleep 0.05; done
[[ ${CONTROL:-} != known ]] || sleep 12
sever
say "the network is whole"
sleep 10
grep -E 'refilled|Silent' "$W/n1.log"
[[ ${CONTROL:-} == 1 ]] || grep -q 'refilled 124 seats' "$W/n1.log" || fail "a swap was decided before the refill"
end=$((SECONDS + 20))
while ((SECONDS < end)); do
  t status >"$W/status" 2>&1
  grep -q 'cannot commit' "$W/status" || break
  sleep 3
done
head -1 "$W/status"
grep -q 'cannot commit' "$W/status" || exit 0
left=$(stuck promote ',"server":"s2","epoch":1')
say "cannot fail over: ${left:-none}"
[[ $left ]] && t explain "${left%% *}"
exit 1
