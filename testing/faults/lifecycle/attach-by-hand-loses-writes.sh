#!/usr/bin/env bash
# The secondary's agent crashes, and the primary goes on alone. An operator runs `attach` for it and starts that agent.
# Right: at worst "the volume then loses its secondary" for a while. The primary runs and keeps its disk throughout,
# so no acknowledged write is lost. The agent must start within about 2 s, or this exits with 2.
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
[[ ${CONTROL:-} ]] || t attach v s2 --server s1 --epoch "$now"
began=$(date +%s%3N)
agent s2
sleep 10
within 30 paired v
got=$(byte v 0)
say "$(record v); a host reads $got; the disk of s1 has$(od -An -tx1 -N1 "$W/s1/volumes/v/blocks.raw")"
[[ $got == nothing ]] && broken "no answer"
[[ $got == 22 ]] || {
  say "BUG: the acknowledged write of 22 is gone"
  exit 1
}
up=$(date +%s%3N -d "$(grep Supervising "$W/s2.log" | tail -n 1 | cut -d' ' -f1)")
[[ ${CONTROL:-} ]] || ((up - began < 1300)) || broken "the agent took $((up - began)) ms to start"
