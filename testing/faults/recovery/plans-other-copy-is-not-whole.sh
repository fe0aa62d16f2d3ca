#!/bin/bash
# A plan names s1 and the secondary s2, which has every write. s1 does not come back, and is barred.
# STAND_IN=1: the volume's only copy is on s1, which is barred with its disk intact. As `restore` advises, the plan names
# barred:s1, and s1 is unbarred afterwards.
# Right: the host reads its data. CONTROL=1 keeps the cluster, and so needs no restore.
# shellcheck disable=SC1091,SC2154
LIMIT=300
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
supervise s1 s2
quiet create v1 s1 s2
quiet cas v1 size 8M
connect v1
{ io 40 v1 'write -P 0xaa 0 1M' && await 40 v1 'secondary s2'; } || fail "the volume did not open"
sleep 3
row=s1,s2
if [[ ${STAND_IN:-} ]]; then
  crash s2
  await 20 v1 'no secondary' || fail "s2 was not dropped"
  io 20 v1 'write -P 0xaa 0 1M' || fail "the last write"
  say bar s1
  sleep 3
  row=barred:s1,
fi
must backup "$W/b.tpb"
kill -STOP "${pid[s1]}" ${pid[s2]:+"${pid[s2]}"}
crash s1 ${pid[s2]:+s2} host-v1
if [[ ! ${CONTROL:-} ]]; then
  lose_cluster
  cluster --for-restore
  must restore "$W/b.tpb" --plan "$W/plan.csv"
  sed -i "s/^v1,,[^,]*,/v1,$row,/" "$W/plan.csv"
  cat "$W/plan.csv"
  must restore "$W/b.tpb" --copies "$W/plan.csv"
fi
if [[ ${STAND_IN:-} ]]; then
  must unbar s1
  supervise s1
else
  supervise s2
  sleep 5
  must bar s1
fi
connect v1
io 30 v1 'read -P 0xaa 0 1M' && {
  echo "ok: the host reads its data"
  exit 0
}
say read v1
grep -h 'v1:' "$W"/s?.log | sort | tail -3
echo "BUG: the copy that the plan named has every write, and serves nothing"
exit 1
