#!/bin/bash
# n7's virtual machine is paused for 45 s, so its clocks stand still. An operator's token expires 40 s into the pause.
# Right: 12 s after the pause, with every node in reach, n7 refuses that token as the others do. Its status page does so at once.
# CONTROL=1 pauses only the process, so that its clocks go on.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
fake=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || broken "faketime is needed"
cluster 7 1
gcc -shared -fPIC -o "$W/standstill.so" "$here/standstill.c" || broken gcc
printf '\0' >"$W/clock"
stop n7
WRAP="env LD_PRELOAD=$W/standstill.so LOST=$W/clock" start n7
monitor=$(t token monitor m 2>/dev/null)
await 60 https 7 "$monitor" readyz -f -o /dev/null || broken "n7 did not start"
sleep 3 # The node must have learned the others' time before the pause.
# A token of a day, made nearly a day ago.
token=$(LD_PRELOAD=$fake FAKETIME=-86360 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1 t token operator alice 2>/dev/null)
https 7 "$token" 'v1/read?volume=v1' -f -o /dev/null || broken "the token"
kill -STOP "${pid[n7]}"
sleep 45
[[ ${CONTROL:-} == 1 ]] || printf '\055' 1<>"$W/clock"
kill -CONT "${pid[n7]}"
https 7 "$token" v1/status --max-time 10 -o /dev/null -w '%{http_code}' >"$W/page" &
sleep 12
[[ $(<"$W/page") != 200 ]] || {
  echo "BUG: an expired token was shown the status"
  exit 1
}
[[ $(<"$W/page") == 401 ]] || broken "the status page gave $(<"$W/page")"
t status >/dev/null
echo "status exits with $?"
delete() { https "$1" "$token" v1/delete --max-time 20 -H "Idempotency-Key: $(date +%s.%N)-1" --json '{"volume":"v1"}'; }
delete 1 | grep expired || broken "the token has not expired"
answer=$(delete 7)
echo "at n7: $answer"
[[ $answer == *expired* ]] && exit 0
[[ $answer == *'"outcome":"ok"'* ]] || broken "no answer"
echo "BUG: an expired token has deleted a volume"
exit 1
