#!/usr/bin/env bash
# A backup is taken before a volume's first opening. A host then writes, and the cluster is lost with the primary's disk.
# After the restore the operator gives `trust-copy` the empty s1 first, and then s2, which has the blocks.
# Right, by docs/copies.md: "If s1 has no blocks of the volume, nothing is served or erased, and you can name another server."
# So the host reads its data in the end. CONTROL=1 names only s2.
source "$(dirname "$0")/../lifecycle/common.sh"
cluster 2
agent s1 s2
volume v s1 s2
t backup "$W/b.tpb" >/dev/null 2>&1 || broken backup
connect v
io v 'write -P 0x11 0 1M' || broken "first write"
within 30 is v 'primary s1, secondary s2' || broken "two copies"
crash connect-v
lose_cluster
crash s1 s2
rm -r "$W/s1"
cluster 2
t restore "$W/b.tpb" --hosts keep --trust-records >"$W/restore.log" 2>&1 || broken "$(cat "$W/restore.log")"
agent s1 s2
sleep 8
if [[ ! ${CONTROL:-} ]]; then
  t trust-copy v s1 --accept-loss
  sleep 8
fi
t trust-copy v s2 --accept-loss
connect v
got=$(WAIT=20 byte v 0)
say "a host reads $got; $(record v); s2 holds$(od -An -N1 -tx1 "$W/s2/volumes/v/blocks.raw")"
tail -n 4 "$W/s1.log" "$W/s2.log"
[[ $got == 11 ]]
