#!/bin/bash
# A virtual machine with three of the seven nodes is paused for 45 s, so their clocks stand still. An operator's token
# expires 40 s into the pause. The machine's datagrams to other machines flow again 1 s after it resumes.
# Right: no node takes that token, since other nodes confirm the time for every use (docs/credentials.md).
# CONTROL=1 stops the clocks of n7 alone, as if each node had a machine of its own.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
fake=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || broken "faketime is needed"
gcc -shared -fPIC -o "$W/standstill.so" "$here/standstill.c" || broken gcc
printf '\0' >"$W/clock"
fleet 7
sed -i -E 's/^(n[567]),z,r.,m./\1,z,r2,m5/' "$W/nodes.csv"
paused=(n5 n6 n7)
[[ ${CONTROL:-} == 1 ]] && paused=(n7)
for n in $nodes; do
  if [[ " ${paused[*]} " == *" $n "* ]]; then
    WRAP="env LD_PRELOAD=$W/standstill.so LOST=$W/clock" start "$n"
  else
    start "$n"
  fi
done
found 20
whole 60 || broken "the cluster is not whole"
sleep 3 # The nodes must have learned the others' time before the pause.
# A token of a day, made nearly a day ago.
token=$(LD_PRELOAD=$fake FAKETIME=-86360 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1 t token operator alice 2>/dev/null)
https 7 "$token" 'v1/read?volume=v1' -f -o /dev/null || broken "the token"
signal() { for n in "${paused[@]}"; do kill "-$1" "${pid[$n]}"; done; }
signal STOP
sleep 45
https 1 "$token" 'v1/read?volume=v1' | grep -q expired || broken "the token has not expired"
own=$(printf '127.0.1.%s,' "${paused[@]#n}")
nft -f - <<RULES || broken nft
table ip t {
  chain i {
    type filter hook input priority 0;
    meta l4proto udp ip saddr {$own} ip daddr != {$own} drop
    meta l4proto udp ip daddr {$own} ip saddr != {$own} drop
  }
}
RULES
printf '\055' 1<>"$W/clock"
signal CONT
calls=()
for i in $(seq 20); do
  https 7 "$token" v1/delete --max-time 20 -H "Idempotency-Key: $(date +%s.%N)-$i" --json "{\"volume\":\"v$i\"}" >"$W/delete$i" &
  calls+=($!)
done
sleep 1
nft flush ruleset
wait "${calls[@]}"
count() { grep -l "$1" "$W"/delete* | wc -l; }
deleted=$(count '"outcome":"ok"')
echo "of 20 deletes with the expired token, $deleted were done and $(count expired) were refused"
((deleted + $(count expired) > 0)) || broken "no answer"
((deleted == 0)) && exit 0
echo "BUG: the nodes of one machine have confirmed each other's time, and an expired token has deleted volumes"
exit 1
