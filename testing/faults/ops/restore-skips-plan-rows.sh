#!/usr/bin/env bash
# The runbook's restore: --plan, then --copies. One name ends in an ideographic space (U+3000), and only the plan's primaries are filled in.
# Then a second plan goes through a spreadsheet, which turns the volume 0042 into 42.
# Right: a row of the plan is restored, or else the command names it and does not exit with 0.
# CONTROL=1: the names are "db_" and "v0042".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
wide=$'db\xe3\x80\x80' number=0042
[[ ${CONTROL:-} ]] && wide=db_ number=v0042
seven 2
bad=0
must create "$wide" s1 s2
must create $number s1 s2
must backup "$W/b.tpb"
must restore "$W/b.tpb" --plan "$W/plan.csv"
sed -i -E '2,$ s/^([^,]*),,/\1,s1,/' "$W/plan.csv"
cat "$W/plan.csv"
[[ $(grep -cE '^[^,]*,s1,' "$W/plan.csv") == 4 ]] || fail "the plan has another form"
# judge PLAN VOLUME NAME_IN_THE_PLAN
judge() {
  say restore "$W/b.tpb" --copies "$1"
  local restored=$rc told=${out//$W/}
  say read "$2" && return
  [[ $out == *no?such?volume* ]] || fail read
  if ((restored == 0)); then bad=1; else [[ $told == *"$3"* ]] || fail "the plan was refused, but not for that row"; fi
}
echo "--- the plan as the tool wrote it"
must delete "$wide"
judge "$W/plan.csv" "$wide" db
echo "--- the plan as a spreadsheet saves it"
must delete $number
sed -E 's/^0+([0-9]+),/\1,/' "$W/plan.csv" | grep -v '^db' >"$W/saved.csv"
judge "$W/saved.csv" $number "'42'"
exit $bad
