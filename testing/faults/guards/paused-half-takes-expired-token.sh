#!/bin/bash
# Nine nodes run on two machines. The one with four is paused for 45 s, so their clocks stand still. An operator's token
# expires 40 s into the pause. The machine's datagrams to the other one flow again 1 s after it resumes.
# Right: no node takes that token, since other nodes confirm the time, with one vote for each machine (docs/credentials.md).
# CONTROL=1 pauses three of the four, which are then most of no cell.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
fake=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || broken "faketime is needed"
gcc -shared -fPIC -o "$W/standstill.so" "$here/standstill.c" || broken gcc
printf '\0' >"$W/clock"
fleet 9
sed -i -E 's/^(n[1-5]),z,r.,m./\1,z,r1,m1/; s/^(n[6-9]),z,r.,m./\1,z,r2,m6/' "$W/nodes.csv"
first=6
[[ ${CONTROL:-} == 1 ]] && first=7
paused=$(seq -f n%g $first 9)
for n in $(seq -f n%g $((first - 1))); do start "$n"; done
for n in $paused; do WRAP="env LD_PRELOAD=$W/standstill.so LOST=$W/clock" start "$n"; done
found 40
whole 60 || broken "the cluster is not whole"
sleep 3 # The nodes must have learned the others' time before the pause.
token=$(LD_PRELOAD=$fake FAKETIME=-86360 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1 t token operator alice 2>/dev/null)
https 9 "$token" 'v1/read?volume=v[1-40]' -f >/dev/null || broken "the token"
signal() { for n in $paused; do kill "-$1" "${pid[$n]}"; done; }
signal STOP
sleep 45
https 1 "$token" 'v1/read?volume=v1' | grep -q expired || broken "the token has not expired"
nft -f - <<RULES || broken nft
table ip t {
  chain i {
    type filter hook input priority 0;
    meta l4proto udp ip saddr 127.0.1.$first-127.0.1.9 ip daddr != 127.0.1.$first-127.0.1.9 drop
    meta l4proto udp ip daddr 127.0.1.$first-127.0.1.9 ip saddr != 127.0.1.$first-127.0.1.9 drop
  }
}
RULES
printf '\055' 1<>"$W/clock"
calls=()
for i in $(seq 40); do
  https 9 "$token" v1/promote --max-time 20 --json "{\"volume\":\"v$i\",\"server\":\"s2\",\"epoch\":1}" >"$W/promote$i" &
  calls+=($!)
done
sleep 0.5
signal CONT
sleep 1
nft flush ruleset
wait "${calls[@]}"
count() { grep -l "$1" "$W"/promote* | wc -l; }
granted=$(count '"outcome":"ok"')
echo "of 40 promotes with the expired token, $granted were granted and $(count expired) were refused"
((granted + $(count expired) > 0)) || broken "no answer: $(cat "$W/promote1")"
((granted == 0)) && exit 0
echo "BUG: the nodes of one machine have confirmed each other's time, and an expired token has changed primaries"
exit 1
