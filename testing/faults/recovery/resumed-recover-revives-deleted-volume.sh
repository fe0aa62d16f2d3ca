#!/bin/bash
# The data folders are restored from files, and the catalog has forgotten `late`, which the backup has. A plan brings all
# back. That run is suspended midway, and a second one finishes with --take-over. The owner deletes v1, v999 and `late`, and then the first
# run is resumed. docs/promises.md: "a `recover` may be suspended for any time".
# Right: they stay deleted. CONTROL=1 kills the first run.
# shellcheck disable=SC1091,SC2034,SC2154
LIMIT=300
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
{
  echo volume,primary,secondary
  seq -f 'v%g,s1,s2' 3000
} >"$W/volumes.csv"
quiet create --csv "$W/volumes.csv"
sleep 1
kill -STOP "${pid[@]}"
for n in $nodes; do snapshot "$n"; done
kill -CONT "${pid[@]}"
again 20 create late s1 s2
must backup "$W/b.tpb"
crash n{1..7}
drop_marks n{1..7}
for n in $nodes; do
  rm -r "${W:?}/$n"
  cp -a "$W/$n.image" "$W/$n"
  start "$n"
done
again 90 recover catalog --accept-loss --keep-all
t recover volumes --backup "$W/b.tpb" --plan "$W/plan.csv" >/dev/null 2>&1
sed -i -E 's/^(v[0-9]+|late),,/\1,s1,/' "$W/plan.csv"
grep ^late,s1 "$W/plan.csv" || fail "the plan has no row for late"
./tidepool recover volumes --backup "$W/b.tpb" --copies "$W/plan.csv" >"$W/first" 2>&1 &
pid[first]=$!
# v1 is in the first batch, and `late` in the last.
token=$(t token operator me)
until curl -s -m 0.3 --cacert "$W/cluster.crt" -H "Authorization: Bearer $token" 'https://127.0.1.1:7400/v1/read?volume=v1' | grep -q '"ok"'; do
  kill -0 "${pid[first]}" || fail "the first run has ended"
done
kill -STOP "${pid[first]}"
t read late 2>&1 | grep -q no-such-volume || fail "the first run was suspended too late"
SHOW=0 must recover volumes --backup "$W/b.tpb" --copies "$W/plan.csv" --take-over
must read late
must delete late
must delete v1
must delete v999
if [[ ${CONTROL:-} ]]; then kill -9 "${pid[first]}"; else kill -CONT "${pid[first]}"; fi
wait "${pid[first]}"
echo "the first run exited with $?"
grep -v ^lost: "$W/first" | head -5
for v in v1 v999 late; do
  say read $v && {
    echo "BUG: $v exists again after its deletion was confirmed"
    exit 1
  }
done
echo ok
