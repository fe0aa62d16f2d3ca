#!/usr/bin/env bash
# Sunday: the data folders are copied. Monday: v1 is deleted and made again on other servers, and a complete backup is taken.
# Tuesday: the cluster is restored from the files, and recovered with --backup, as the runbook says.
# Right: v1 has the backup's newer record (primary s3) and keys, and not those of the deleted volume.
# CONTROL=1: v1 gets to s3 by attach and promote, with no delete.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/common.sh"
seven 5
sleep 8
must put v1 owner old-tenant --server s1 --epoch 1
copy_folders
if [[ ${CONTROL:-} ]]; then
  must attach v1 s3 --server s1 --epoch 1
  must promote v1 --server s3 --epoch 2
else
  must delete v1
  must create v1 s3
fi
must put v1 owner new-tenant --server s3 --epoch 3
must backup "$W/b.tpb"
t restore "$W/b.tpb" --plan "$W/saved.csv" >/dev/null
echo "the backup has: $(grep ^v1, "$W/saved.csv")"
restore_folders
say recover volumes --backup "$W/b.tpb" --plan "$W/plan.csv"
echo "the plan has: $(grep ^v1, "$W/plan.csv")"
must recover volumes --backup "$W/b.tpb" --trust-records
must restore "$W/b.tpb" --trust-records
must read v1
record=$out
must get v1 owner
[[ $record == *'primary s3'* && $out == *new-tenant* ]]
