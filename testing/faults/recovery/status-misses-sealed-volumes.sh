#!/bin/bash
# Four disks are lost. `recover volumes` is killed after it has sealed the old cells, while it makes the new ones.
# Right: while volumes cannot be read, `status` does not exit with 0.
# CONTROL=1 leaves that run of `recover volumes` out.
# shellcheck disable=SC1091,SC2154
LIMIT=${LIMIT:-240}
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
{
  echo volume,primary,secondary
  seq -f 'v%g,s1,s2' 1000
} >"$W/volumes.csv"
quiet create --csv "$W/volumes.csv"
crash n{1..4}
drop_marks n{1..4}
for n in n{1..4}; do
  rm -r "${W:?}/$n"
  start "$n"
done
again 60 recover catalog --accept-loss --keep-all
sleep 3
if [[ -z ${CONTROL:-} ]]; then
  ./tidepool recover volumes --trust-records >"$W/recover.log" 2>&1 &
  command=$!
  # The first new cell reaches a disk only after all seals.
  until grep -qaF restored-from "$W"/n1/segment-*; do kill -0 $command || fail "the window was missed"; done
  kill -9 $command
  grep -v ^lost: "$W/recover.log" | head -6
fi
healthy=0
for _ in 1 2 3 4; do
  sleep 5
  SHOW=1 say status && healthy=$((healthy + 1))
  grep -E 'cells, for|LOST|ecover' <<<"$out"
done
SHOW=1 say what-if --keep-slack node:n7
SHOW=3 say explain v1
say read v1 --timeout 3
SHOW=1 say backup "$W/b.tpb" --timeout 1
((rc == 5)) || fail "every volume can be read"
((healthy == 0)) && exit 0
echo "BUG: status exited with 0 in $healthy of 4 reports, though $(grep -c '^not in the backup' <<<"$out") volumes cannot be read"
exit 1
