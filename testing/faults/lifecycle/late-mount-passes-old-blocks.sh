#!/usr/bin/env bash
# A storage server reboots, and its agent starts while the disk of the blocks is not mounted. Later the operator mounts
# the disk and restarts the agent. The other server keeps its disk and runs throughout.
# Right: after a switchover, a host still reads its last acknowledged write. (The agent may also refuse the bare folder.)
# CONTROL=1: the disk is mounted before the agent starts.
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

stop s1
within 5 umount "$W/s1" || broken umount
[[ ${CONTROL:-} ]] && mount --bind "$W/disk" "$W/s1"
within 10 is v 'no secondary' || broken failover
agent s1
within 30 paired v
io v 'write -P 0x22 0 4M' || broken "second write"
say "s1 has rebooted; wrote 22; $(record v)"

[[ ${CONTROL:-} ]] || mount --bind "$W/disk" "$W/s1"
sleep 2
stop s1
within 10 is v 'no secondary'
agent s1
within 80 paired v || broken "no second copy"
say "the disk is mounted and the agent restarted; $(record v); a host reads $(byte v 0)"

read -r epoch primary < <(record v | sed -E 's/.*epoch ([0-9]+), primary (s[0-9]).*/\1 \2/')
t switchover v --server "$primary" --epoch "$epoch" >/dev/null || broken switchover
sleep 2
got=$(byte v 0)
say "after a switchover: $(record v); a host reads $got"
[[ $got == 22 ]] && exit 0
[[ $got == nothing ]] && broken "no answer"
say "BUG: the acknowledged write of 22 is gone"
exit 1
