#!/usr/bin/env bash
# Two servers have ext4 disks of 15 TiB (sparse, in memory), and a small volume v. A volume of 14T, which fits, is made
# beside it, and a host opens that. Needs root and loop devices. BIG=100T tries a size that does not fit.
# Right: v keeps its primary and its two copies, whatever becomes of the large volume.
# CONTROL=1: the new volume has 1G.
DISK=15T
source "$(dirname "$0")/big-disks.sh"
cluster 2
agent s1 s2
volume v s1 s2
connect v
io v 'write -P 0x11 0 1M' && within 30 paired v || broken "first write"
before=$(record v)
[[ ${CONTROL:-} ]] && BIG=1G
SIZE=${BIG:-14T} volume big s1 s2
connect big
(
  WAIT=90 io big 'read 0 4k'
  say "the read of big ended with $?"
) &
pid[host]=$!
for i in 1 2 3 4 5 6; do
  sleep 10
  say "v: $(record v); big: $(record big); free: $(df -h --output=avail "$W/s1" "$W/s2" | tail -n 2 | xargs)"
done
(($(df --output=avail "$DISKS" | tail -n 1) > 100000)) || broken "the images ran out of memory"
[[ $(record v) == "$before" ]] && exit 0
grep -H 'Ending the driver' "$W"/s?.log | sed "s|$W/||"
say "BUG: making one volume cost another its copy"
exit 1
