#!/usr/bin/env bash
# A backup is taken before a volume's first opening. A host then writes, and the cluster is lost. No primary was ever
# deposed, so the operator restores with --trust-records.
# Right: the host reads its data, and the volume gets two copies. CONTROL=1: the backup is from after the write.
source "$(dirname "$0")/common.sh"
cluster 2
agent s1 s2
volume v s1 s2
[[ ${CONTROL:-} ]] || t backup "$W/b.tpb" >/dev/null 2>&1 || broken backup
connect v
io v 'write -P 0x11 0 1M' && within 30 is v 'primary s1, secondary s2' || broken "first write"
[[ ! ${CONTROL:-} ]] || t backup "$W/b.tpb" >/dev/null 2>&1 || broken backup
lose_cluster
stop s1 s2 connect-v
cluster 2
t restore "$W/b.tpb" --hosts keep --trust-records >"$W/restore.log" 2>&1 || broken "$(cat "$W/restore.log")"
agent s1 s2
connect v
got=$(byte v 0)
say "a host reads $got; $(record v)"
[[ $got == 11 ]] && within 30 paired v && exit 0
tail -n 1 "$W/s1.log"
say "BUG: the restored volume does not serve its data on two copies"
exit 1
