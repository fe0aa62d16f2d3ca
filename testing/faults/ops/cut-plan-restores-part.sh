#!/usr/bin/env bash
# `restore --plan` meets a full disk. The operator frees space and runs it again, fills in the primaries of the file that is there,
# and gives it with --copies.
# Right: a plan that could not be written leaves no file, so all 400 volumes come back; or else the restore refuses the cut plan.
# CONTROL=1: the disk has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 1
must delete v1
# The header has 69 bytes and each row 25, so the disk's 4,096 end in a row. It is left out when the primaries are filled in.
{
  echo volume,primary,secondary
  seq -f 'vol-%09g,s1,s2' 400
} >"$W/many.csv"
must create --csv "$W/many.csv"
must backup "$W/b.tpb"
stop $nodes
keep_key
rm -r /dev/shm/tidepool-* "$W"/cluster*
for n in $nodes; do rm -r "$W/$n"; done
seven 1
must delete v1
size=4k
[[ ${CONTROL:-} ]] && size=1m
mkdir "$W/disk"
mount -t tmpfs -o size=$size disk "$W/disk" || fail mount
say restore "$W/b.tpb" --plan "$W/disk/plan.csv"
[[ ${CONTROL:-} || $out == *[Ss]pace* || $(stat -c %s "$W/disk/plan.csv") == 4096 ]] || fail "the plan did not meet a full disk"
echo "the disk holds: $(ls -A "$W/disk")"
mount -o remount,size=1m "$W/disk"
say restore "$W/b.tpb" --plan "$W/disk/plan.csv"
echo "the plan ends: $(tail -1 "$W/disk/plan.csv")"
awk -F, -v OFS=, 'NR == 1 { columns = NF; print; next } NF == columns { $2 = "s1"; print }' "$W/disk/plan.csv" >"$W/filled.csv" || fail "no plan"
if ! say restore "$W/b.tpb" --copies "$W/filled.csv"; then
  (($(wc -l <"$W/filled.csv") < 401)) || fail "a whole plan was refused"
  exit 0
fi
[[ $out == *'400 volumes restored'* ]] || exit 1
SHOW=1 must list --server s1
[[ $(grep -c '^vol-' <<<"$out") == 400 ]]
