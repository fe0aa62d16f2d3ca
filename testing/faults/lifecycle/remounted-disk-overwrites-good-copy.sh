#!/usr/bin/env bash
# A storage server runs for a while with the disk of its blocks not mounted. Then both servers restart at once, as after
# a power cut, and this time the disk mounts. The primary keeps its disk, with every write.
# Right: a host still reads its last acknowledged write. (The agent may also refuse the bare folder.)
# CONTROL=1: the disk is mounted at both starts.
source "$(dirname "$0")/common.sh"
cluster 2
mkdir -m 700 "$W/s1" "$W/disk"
mount -t tmpfs -o mode=700,size=64m disk "$W/disk"
mount --bind "$W/disk" "$W/s1"
agent s1 s2
volume v s1 s2
connect v
io v 'write -P 0x11 0 4M' && within 30 paired v || broken "first write"
say "wrote 11; $(record v)"

crash s1
within 5 umount "$W/s1" 2>/dev/null || broken umount
[[ ${CONTROL:-} ]] && mount --bind "$W/disk" "$W/s1"
within 15 is v 'no secondary' || broken failover
agent s1
within 30 paired v
io v 'write -P 0x22 0 4M' || broken "second write"
say "s1 has rebooted; wrote 22; $(record v)"

crash s1 s2
sleep 1
[[ ${CONTROL:-} ]] || mount --bind "$W/disk" "$W/s1"
agent s1 s2
got=$(byte v 0)
within 40 paired v
say "both have restarted; $(record v); a host reads $got; the disk of s2 has$(od -An -tx1 -N1 "$W/s2/volumes/v/blocks.raw")"
[[ $got == 22 ]] && exit 0
[[ $got == nothing ]] && broken "no answer"
say "BUG: the acknowledged write of 22 is gone"
exit 1
