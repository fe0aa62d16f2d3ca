#!/bin/bash
# 20 volumes are created after the last backup, and the cluster is then lost. Both servers claim each of them.
# Right: `restore --claims` brings each back, or else names each and exits with a code other than 0, also with --json.
# CONTROL=1 takes the backup after those creations.
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
quiet create old s1 s2
[[ ${CONTROL:-} ]] || must backup "$W/b.tpb"
late=$(seq -f late-%02g 20)
{
  echo volume,primary,secondary
  printf '%s,s1,s2\n' $late
} >"$W/volumes.csv"
must create --csv "$W/volumes.csv"
[[ ${CONTROL:-} ]] && must backup "$W/b.tpb"
lose_cluster
rows=$(printf '%s,1,s1,s2,,1\n' old $late)
claim s1 $rows
claim s2 $rows
claim s3
cluster --for-restore
say restore "$W/b.tpb" --claims "$W/claims" --json
json=$out code=$rc
say restore "$W/b.tpb" --claims "$W/claims"
text=$out
say restore "$W/b.tpb" --claims "$W/claims" --plan "$W/plan.csv" >/dev/null
echo "rows of the plan for them: $(grep -c late "$W/plan.csv")"
printf '%s\n' volume,primary,secondary late-01,s1, >"$W/mine.csv"
[[ ${CONTROL:-} ]] || say restore "$W/b.tpb" --copies "$W/mine.csv"
quiet list
missing=0 not_in_text=0 not_in_json=0
for v in $late; do
  grep -q "$v" "$W/quiet" && continue
  ((++missing))
  [[ $text == *$v* ]] || ((++not_in_text))
  [[ $json == *$v* ]] || ((++not_in_json))
done
echo "$missing claimed volumes are not back; the text omits $not_in_text, the JSON omits $not_in_json, and the exit code was $code"
((missing == 0 || (code != 0 && not_in_json == 0))) && {
  echo ok
  exit 0
}
echo BUG
exit 1
