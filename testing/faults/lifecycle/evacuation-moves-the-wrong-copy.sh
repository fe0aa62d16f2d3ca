#!/usr/bin/env bash
# A volume has its primary s1 in the zone z, and its secondary s2 in the zone far. No host has opened it yet.
# The operator evacuates s2. Nothing fails.
# Right: "A copy stays in its zone", so s1 keeps its copy and the other is on a server of far.
# CONTROL=1: a host has opened the volume before.
source "$(dirname "$0")/common.sh"
printf '%s\n' server,zone,rack,supervisor s1,z,r1,127.0.2.1:7500 s2,far,f2,127.0.2.2:7500 s3,far,f3,127.0.2.3:7500 s4,far,f4,127.0.2.4:7500 >"$W/servers.csv"
cluster 4
agent s1 s2 s3 s4
volume v s1 s2
connect v
up() { (($(cat "$W"/s?.log | grep -c Supervising) == 4)); }
within 30 up || broken agents
if [[ ${CONTROL:-} ]]; then io v 'read 0 4k' && within 30 is v 'primary s1, secondary s2' || broken open; fi
say "before: $(record v)"
t evacuate server:s2 --patience 60 || broken evacuate
io v 'write -P 0x11 0 1M' && within 30 paired v || broken write
say "after: $(record v)"
is v s1 && exit 0
say "BUG: s1, which was not evacuated, has lost its copy, and both copies are in the zone far"
exit 1
