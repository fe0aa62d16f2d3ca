#!/bin/bash
# A supervised volume is on s1 (primary) and s2. The cluster is lost, and s1 loses the volume's blocks.raw, but keeps its
# state.json. The supervisor knows that such a copy is not whole, and with a living cluster it fails over (LIVE=1 shows
# that). The operator gathers the claims and restores. If the volume is not settled, the operator names s2 in a plan.
# Right: a host reads the confirmed write, which s2 still has.
# CONTROL=1 keeps s1's blocks.
LIMIT=240
here=$(dirname "$0")
. "$here/../lib.sh"
. "$here/../disks.sh"
. "$here/common.sh"
cluster
supervise s1 s2 s3
quiet create v1 s1 s2
quiet cas v1 size 8M
quiet cas v1 writers hosts
connect v1
io 40 v1 'write -P 0xaa 0 1M' && await 30 v1 'primary s1, secondary s2' || fail "the volume did not open"
sleep 1
must backup "$W/b.tpb"
[[ ${LIVE:-} ]] || lose_cluster
crash s1 s2 s3 host-v1
sleep 1
[[ ${CONTROL:-} ]] || rm "$W/s1/volumes/v1/blocks.raw"
if [[ ! ${LIVE:-} ]]; then
  gather s1 s2 s3
  cluster --for-restore
  if ! say restore "$W/b.tpb" --claims "$W/claims"; then
    printf '%s\n' volume,primary,secondary v1,s2, >"$W/plan.csv"
    must restore "$W/b.tpb" --hosts keep --copies "$W/plan.csv"
  fi
fi
supervise s1 s2 s3
connect v1
io 25 v1 'read -P 0xaa 0 1M' && {
  say read v1
  echo "ok: the host reads its write"
  exit 0
}
say read v1
grep -h 'v1:' "$W/s1.log" | tail -1
gather s2
say promote v1 --server s2 --epoch "$(grep -oP 'epoch \K\d+' <<<"$out")"
printf '%s\n' volume,primary,secondary v1,s2, >"$W/plan.csv"
say delete --force v1
say restore "$W/b.tpb" --copies "$W/plan.csv"
sleep 12
grep -h 'v1:' "$W/s2.log" | tail -1
echo "BUG: the server with no blocks became the only copy, and s2's complete copy is marked as incomplete for good"
exit 1
