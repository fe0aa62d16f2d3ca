#!/usr/bin/env bash
# n7 is drained to n8. n4 is cut off just after it has offered seats, so it alone votes for its swaps. Then n1, n2, n3 and
# n8 get empty disks and start again, and the cut ends. All eight nodes run, and the cells of those swaps, which are still
# on n1 to n7, have four members with all their data.
# Right: every volume can fail over within a minute, or else once `recover` has run.
# NEWCOMER=dead leaves n8 off. CONTROL=1: n8 starts on its own disk.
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
old=127.0.1.1-127.0.1.7 driver=127.0.1.4 new=127.0.1.8

{
  echo node,zone,rack,machine,address
  for i in $(seq 8); do echo "n$i,z,r$i,m$i,127.0.1.$i:7400"; done
} >"$W/nodes.csv"
printf '%s\n' server,zone,rack s1,z,r1 s2,z,r2 >"$W/servers.csv"
t init "$W/nodes.csv" --max-volumes 100 --no-wait >/dev/null 2>&1
for n in $(seq -f n%g 8); do start "$n" --no-api; done
must init "$W/nodes.csv" --servers "$W/servers.csv" --timeout 60
must drain n8
found 60
start_agent s2
[[ -z $(stuck read) ]] || fail "a read"
must repair stop
must undrain n8
must drain n7 --no-wait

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
crash n1 n2 n3 n8
nft delete table ip hold
sleep 6
sever $driver 127.0.1.5-127.0.1.7
[[ ${CONTROL:-} ]] || rm -r "$W/n8"
[[ ${NEWCOMER:-} == dead ]] || start n8 --no-api
rm -r "$W"/n[123]
for n in n1 n2 n3; do start $n --no-api; done
sleep 8
sever
say "the network is whole"

end=$((SECONDS + 60))
while left=$(stuck promote ',"server":"s2","epoch":1') && [[ $left ]] && ((SECONDS < end)); do sleep 3; done
say "cannot fail over: ${left:-none}"
[[ $left ]] || exit 0
t status | grep -E 'HEALTHY|Healthy|can lose|no quorum|Repair'
t explain "${left%% *}"
t recover catalog --accept-loss
t recover volumes --trust-records | grep -v 'not examined'
left=$(stuck read)
say "cannot be read after recover: ${left:-none}"
[[ -z $left ]]
