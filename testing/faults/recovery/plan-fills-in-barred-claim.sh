#!/bin/bash
# A supervised volume fails over after the backup, and ends on s2 (primary) and s3. The cluster is then lost, and s2's
# disk is put back from an image, so s2 is barred, as docs/supervisor.md says. s3 has every block. The operator runs the
# three commands of "Who holds each volume", and fills in only the rows that the plan leaves open, with s3.
# Right: the volume comes back on s3, and a host reads the last confirmed write.
# CONTROL=1 takes the backup after the failover.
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
[[ ${CONTROL:-} ]] || must backup "$W/b.tpb"
crash s1
await 40 v1 'primary s2, secondary s3' || fail "no failover"
sleep 2
[[ ${CONTROL:-} ]] && must backup "$W/b.tpb"
cp -a "$W/s2/volumes" "$W/s2.image" 2>/dev/null
io 30 v1 'write -P 0xbb 0 1M' && await 1 v1 'primary s2, secondary s3' || fail "the second write"
lose_cluster
crash s2 s3 host-v1
sleep 1
rm -r "$W/s2/volumes"
mv "$W/s2.image" "$W/s2/volumes"
gather s1 s2 s3
cluster --for-restore
must bar s2
say restore "$W/b.tpb" --claims "$W/claims"
if ((rc != 0)); then
  must restore "$W/b.tpb" --hosts keep --claims "$W/claims" --plan "$W/plan.csv" >/dev/null
  sed 's/^/    plan: /' "$W/plan.csv"
  sed -i 's/^v1,,/v1,s3,/' "$W/plan.csv"
  say restore "$W/b.tpb" --copies "$W/plan.csv"
  if ((rc != 0)); then # The command has said that the row is wrong, so the operator corrects it.
    sed -i 's/^v1,[^,]*,/v1,s3,/' "$W/plan.csv"
    say restore "$W/b.tpb" --copies "$W/plan.csv"
  fi
fi
say read v1
supervise s1 s3
connect v1
io 25 v1 'read -P 0xbb 0 1M' && {
  echo "ok: the host reads its last write"
  exit 0
}
echo "s3 now says:"
gather s3
say unbar s2
say read v1
supervise s2
io 25 v1 'read -P 0xbb 0 1M'
head -1 "$W/io"
echo "BUG: the plan had the barred server filled in, with no note, and s3's complete copy was dropped"
exit 1
