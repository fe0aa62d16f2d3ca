#!/bin/bash
# Only a full shard refuses a new name, and `status` warns from 80%. So after `create --csv` has said that a shard is
# full, a single `create` of a name that it refused must fail too.
# The file has 1,900 names of one shard, which has room for about 1,600. CONTROL=1 gives it only 1,500.
. "$(dirname "$0")/../lib.sh"
fleet 7
for n in $nodes; do start $n; done
found 1
count=1900
[[ ${CONTROL:-} ]] && count=1500
python3 -c "import churn; print(*churn.names('q', $count), sep='\n')" | sort >"$W/names"
{
  echo volume,primary,secondary
  sed 's/$/,s1,s2/' "$W/names"
} >"$W/many.csv"
for try in 1 2; do
  t create --csv "$W/many.csv" >"$W/out" 2>&1 && {
    tail -1 "$W/out"
    exit 0
  }
  sed -E 's/x{20,}/x.../' "$W/out" | tail -3
done
grep -q 'shard is full' "$W/out" || {
  echo "set-up failed"
  exit 2
}
t status | grep -i 'healthy\|fullest'
name=$(t list --prefix q 2>/dev/null | cut -d: -f1 | sort | comm -13 - "$W/names" | head -1)
t create "$name" s1 s2 || exit 0
echo "BUG: the shard had room for a name that was refused twice as full"
exit 1
