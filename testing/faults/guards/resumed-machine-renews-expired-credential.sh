#!/bin/bash
# A virtual machine with four of nine nodes is paused for 45 s, so their clocks stand still. s2's credential expires during
# the pause, and its holder starts an agent. The machine hears the other nodes again 8 s after it resumes.
# Right: every node goes on refusing that agent (docs/credentials.md). CONTROL=1 pauses three of the four.
LIMIT=${LIMIT:-280}
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
fake=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || broken "faketime is needed"
gcc -shared -fPIC -o "$W/standstill.so" "$here/standstill.c" || broken gcc
printf '\0' >"$W/clock"
fleet 9
sed -i -E 's/^(n[123]),z,r.,m./\1,z,r0,m1/; s/^(n[45]),z,r.,m./\1,z,r1,m4/; s/^(n[6-9]),z,r.,m./\1,z,r2,m6/' "$W/nodes.csv"
first=6
[[ ${CONTROL:-} == 1 ]] && first=7
paused=$(seq -f n%g $first 9)
# The credential is issued 30 days ago, less 70 s.
past="env LD_PRELOAD=$fake FAKETIME=-$((30 * 86400 - 70)) FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1"
for n in $nodes; do WRAP=$past start "$n"; done
found 1
until=$(t credential issue server s2 --days 30 --out "$W/keys" | grep -oP 'good until \K[^;]*') || broken issue
echo "good until $until"
stop $nodes
for n in $nodes; do
  if grep -qx "$n" <<<"$paused"; then WRAP="env LD_PRELOAD=$W/standstill.so LOST=$W/clock" start "$n"; else start "$n"; fi
done
whole 60 || broken "the cluster is not whole"
sleep $(($(date -d "$until" +%s) - 35 - EPOCHSECONDS)) || broken "too slow"
as_s2() { t read v1 --cluster "$W/keys/s2.credential" --timeout 3 2>&1; }
as_s2 >/dev/null || broken "the credential"
signal() { for n in $paused; do kill "-$1" "${pid[$n]}"; done; }
signal STOP
sleep 45 &
pause=$!
sleep 40
as_s2 | grep -q 'credential.expired' || broken "the credential has not expired"
wait $pause
sever "127.0.1.$first-127.0.1.9" "127.0.1.1-127.0.1.$((first - 1))"
printf '\055' 1<>"$W/clock"
signal CONT
agent s2 &
sleep 8
sever
sleep 20
as_s2 | grep -q 'credential.expired' || broken "the file's credential is not refused"
answer=$(ask s2 v1/promote -H 'Tidepool-Timeout-Ms: 5000' --json '{"volume":"v1","server":"s2","epoch":1}')
echo "now: $(date -u +%FT%TZ); the agent's own copy: $(grep -s expires "$W/as2/credential")"
echo "promote: $answer"
[[ $answer == *credential_expired* ]] && exit 0
[[ $answer == *'"outcome":"ok"'* ]] || broken "no answer"
echo "BUG: the nodes of one machine have renewed an expired credential, and all nodes accept it"
exit 1
