#!/bin/bash
# One of eight nodes is dead and repaired, and not yet removed: "there is no hurry". The operator drains another.
# Right: the drain is refused, as six running nodes would be left, and volumes can still be created.
# CONTROL=1 removes the dead node first.
. "$(dirname "$0")/common.sh"
cluster 8 50
crash n8
end=$((SECONDS + 60))
until t status 2>&1 | grep -q "Repair has replaced"; do
  ((SECONDS < end)) || fail repair
  sleep 1
done
[[ -z $CONTROL ]] || must remove --lost n8
must create before s1 s2
say drain n7 --patience 15
ONLY='HEALTHY|Healthy|^Repair|Fewer|Undrain' say status
say create after s1 s2 && {
  echo OK
  exit 0
}
echo "BUG: the drain was accepted, cannot end, and stops every create"
exit 1
