#!/usr/bin/env bash
# Fourteen nodes. A drain moves every cell from seven of them to the other seven. In its middle the nodes lose their links to each
# other. The secondary's Java client, under its credential, reaches all fourteen. It promotes every volume, and what it sends is
# lost for half a second. It then repeats each promote that got no answer, with no loss.
# Right: each is answered. "A Java client or agent that knows a cell's location and reaches a quorum commits, even if the members
# cannot reach each other" (docs/promises.md). CONTROL=1 gives that client the cluster file in place of its credential.
# LOSS=0 leaves the half second of loss out. The reads of a host are shown, but not judged.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
faulty_network
fleet 14
for n in $nodes; do start $n; done
found 1
spare=$(seq -f n%g 8 14)
timeout 60 ./tidepool drain $spare >/dev/null 2>&1 || fail drain
{
  echo volume,primary,secondary
  seq -f 'v%g,s1,s2' 600
} >"$W/volumes.csv"
t create --csv "$W/volumes.csv" >/dev/null 2>&1 || fail create
credentials
t credential issue reader hosts --prefix= --days 9 --out "$W/cred" >/dev/null 2>&1 || fail reader
t undrain $spare >/dev/null 2>&1 || fail undrain
(program Half "$W" 600 "${CONTROL:-0}") 2>"$W/err" | tee "$W/out"
grep -q '^stranded' "$W/out" || {
  head -5 "$W/err"
  fail "no cell moved"
}
grep -q '^stranded: 0' "$W/out"
