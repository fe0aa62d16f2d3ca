#!/usr/bin/env bash
# One catalog shard holds 3,100 volumes with 10-byte names, within the documented "about 3,300". (The names are picked to hash to one
# shard, which stands for a cluster that is this full all over.) Four nodes are destroyed, and the runbook is followed.
# Right: `recover volumes` brings every volume back.
# CONTROL=1: 2,500 volumes.
LIMIT=400
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
count=3100
[[ ${CONTROL:-} ]] && count=2500
python3 - $count >"$W/many.csv" <<'PY'
import sys
M = 2**64 - 1
def shard(name):
    h = 0xCBF29CE484222325
    for c in name: h = (h ^ ord(c)) * 0x100000001B3 & M
    h = (h ^ h >> 33) * 0xFF51AFD7ED558CCD & M
    h = (h ^ h >> 33) * 0xC4CEB9FE1A85EC53 & M
    return ((h ^ h >> 33) >> 33) % 64
print("volume,primary,secondary")
left, i = int(sys.argv[1]), 0
while left:
    i += 1
    if shard(f"v{i:09}") == 0: print(f"v{i:09},s1,s2"); left -= 1
PY
seven 1
must create --csv "$W/many.csv"
crash n1 n2 n3 n4
give_up_four
for run in 1 2; do
  t recover volumes --trust-records >"$W/out" 2>&1
  rc=$?
  echo "recover volumes, run $run -> exit $rc"
  grep -v '^lost:\|^not recovered' "$W/out" | tail -3
  grep -m1 '^not recovered' "$W/out"
  ((rc == 0)) && exit 0
done
stuck=$(grep -m1 '^not recovered' "$W/out" | cut -d' ' -f3 | tr -d :)
[[ $stuck ]] || fail "another trouble"
say read "$stuck" --timeout 3
say delete "$stuck" --timeout 3
exit 1
