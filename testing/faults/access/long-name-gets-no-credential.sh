#!/usr/bin/env bash
# A storage server has a valid name of 28 Chinese characters, 84 bytes. The runbook's `credential issue server --all` is run.
# Right: it exits with 0, and every server has a file.
# CONTROL=1 has 27 characters.
. "$(dirname "$0")/../lib.sh"
count=28
[[ ! ${CONTROL:-} ]] || count=27
fleet 7
for n in $nodes; do start $n; done
found 1
printf 'server,zone,rack\n%s,z,r0\n' "$(printf '服%.0s' $(seq $count))" >"$W/more.csv"
t add-servers "$W/more.csv" || {
  echo "set-up failed"
  exit 2
}
t credential issue server --all --days 90 --out "$W/out" 2>&1 | sed -E 's/(%[0-9A-F]{2})+/NAME/'
code=${PIPESTATUS[0]}
files=$(ls "$W/out" | wc -l)
echo "exit $code, $files of 4 files"
((code == 0 && files == 4))
