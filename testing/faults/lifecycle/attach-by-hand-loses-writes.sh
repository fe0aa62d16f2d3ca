#!/usr/bin/env bash
# The secondary's agent crashes, and the primary goes on alone. An operator runs `attach` for it and starts that agent.
# Right: at worst "the volume then loses its secondary" for a while. The primary keeps its disk throughout,
# so no acknowledged write is lost. The primary's agent is paused meanwhile, or it would drop the secondary before that could promote.
# CONTROL=1: no attach.
source "$(dirname "$0")/common.sh"
cluster 2
agent s1 s2
volume v s1 s2
connect v
io v 'write -P 0x11 0 1M' && within 30 is v 'primary s1, secondary s2' || broken "first write"
crash s2
io v 'write -P 0x22 0 1M' || broken "second write"
say "wrote 11, s2 crashed, wrote 22; $(record v)"
now=$(epoch v)
kill -STOP "${pid[s1]}"
[[ ${CONTROL:-} ]] || t attach --force v s2 --server s1 --epoch "$now" || broken attach
agent s2
restarted() { (($(grep -c Supervising "$W/s2.log") == 2)); }
within 30 restarted || broken "the agent did not start"
sleep 12
kill -CONT "${pid[s1]}"
sleep 10
within 30 paired v
got=$(byte v 0)
say "$(record v); a host reads $got; the disk of s1 has$(od -An -tx1 -N1 "$W/s1/volumes/v/blocks.raw")"
[[ $got == nothing ]] && broken "no answer"
[[ $got == 22 ]] || {
  say "BUG: the acknowledged write of 22 is gone"
  exit 1
}
