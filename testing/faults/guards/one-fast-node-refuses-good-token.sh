#!/bin/bash
# Nine nodes run on three machines. One machine restarts, three times over, with its clock two days ahead. Meanwhile an
# operator and a storage server call a node of another machine, with tokens that are good for a day.
# Right: neither is told that its token has expired, as expiry goes by the median clock (docs/credentials.md).
# CONTROL=1 gives the machine a true clock.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
fake=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || broken "faketime is needed"
ahead="env LD_PRELOAD=$fake FAKETIME=+2d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1"
[[ ${CONTROL:-} == 1 ]] && ahead=
fleet 9
sed -i -E 's/^(n.),z,r(.),m./\1,z,r\2,m\2/' "$W/nodes.csv"
for n in $nodes; do start "$n"; done
found 20
whole 60 || broken "the cluster is not whole"
operator=$(t token operator alice 2>/dev/null)
server=$(t token server s2 --days 1 2>/dev/null)
calls() {
  for _ in $(seq 2000); do
    https 1 "$2" 'v1/read?volume=v[1-20]' --rate 40/s -w '\n'
    [[ -e $W/done ]] && return
  done >"$W/$1"
}
calls operator "$operator" &
calling=($!)
calls server "$server" &
calling+=($!)
for _ in 1 2 3; do
  stop n3 n6 n9
  for n in n3 n6 n9; do WRAP=$ahead start $n; done
  sleep 14
done
touch "$W/done"
wait "${calling[@]}"
for who in operator server; do
  echo "$who: $(grep -c '"outcome":"ok"' "$W/$who") ok, $(grep -c expired "$W/$who") refused as expired"
  grep -q '"outcome":"ok"' "$W/$who" || broken "no answer"
done
grep -hm1 expired "$W/operator" "$W/server" || exit 0
echo "BUG: one machine's clock has refused a good token"
exit 1
