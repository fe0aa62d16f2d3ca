#!/bin/bash
# A server named `east;touch ran` is barred, and the operator pastes the command that `bar` suggests into a shell.
# Right: it lists the volume that had no other copy, and runs nothing else. CONTROL=1 names the server `east`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
cluster 7 1
name='east;touch ran'
[[ ${CONTROL:-} == 1 ]] && name=east
printf '%s\n' server,zone,rack "$name,z,r0" >"$W/more.csv"
t add-servers "$W/more.csv" >/dev/null && t create lone "$name" >/dev/null || broken "the server"
suggested=$(t bar "$name" | grep -o '`tidepool list[^`]*`' | tr -d '`')
[[ $suggested ]] || {
  echo "it suggests no command"
  exit 0
}
echo "suggested: $suggested"
(
  PATH=$PWD:$PATH
  cd "$W" && bash -c "$suggested"
) 2>&1 | tee "$W/listed"
[[ -e $W/ran ]] && {
  echo "BUG: a part of the name ran as a command"
  exit 1
}
grep -q '^lone' "$W/listed" || {
  echo "BUG: the volume is not listed"
  exit 1
}
