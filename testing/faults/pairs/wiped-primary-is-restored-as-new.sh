#!/usr/bin/env bash
# A backup is taken before a volume's first opening. A host then writes, and the cluster is lost with the primary's disk.
# The operator restores with --trust-records. Right: the host reads no zeros, and `trust-copy` brings its data back.
# CONTROL=1: no host ever wrote, and `trust-copy --empty` of the primary opens the volume.
source "$(dirname "$0")/../lifecycle/common.sh"
cluster 2
agent s1 s2
volume v s1 s2
t backup "$W/b.tpb" >/dev/null 2>&1 || broken backup
good=s1 right=00
if [[ ! ${CONTROL:-} ]]; then
  good=s2 right=11
  connect v
  io v 'write -P 0x11 0 1M' && within 30 is v 'primary s1, secondary s2' || broken "first write"
  crash connect-v
fi
lose_cluster
crash s1 s2
rm -r "$W/s1"
cluster 2
t restore "$W/b.tpb" --hosts keep --trust-records >"$W/restore.log" 2>&1 || broken "$(cat "$W/restore.log")"
agent s1 s2
connect v
first=$(WAIT=12 byte v 0)
t trust-copy v $good --accept-loss ${CONTROL:+--empty}
got=$(byte v 0)
say "a host reads $first, and after trust-copy $got; $(record v)"
[[ $first == nothing && $got == "$right" ]] && within 30 paired v
