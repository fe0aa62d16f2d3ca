#!/usr/bin/env bash
# A volume with data, whose host is off, is deleted by force and then restored, as the runbook "A volume cannot be
# deleted" says. All three agents run throughout.
# Right: "Each volume is back with one copy ... Its primary must make a second copy", so it has two within 60 s.
# CONTROL=1: a host opens the volume after the restore.
source "$(dirname "$0")/common.sh"
cluster 3
agent s1 s2 s3
volume v s1 s2
connect v
io v 'write -P 0x11 0 1M' && within 30 paired v || broken "first write"
stop connect-v
t backup "$W/b.tpb" >/dev/null 2>&1 && t delete --force v >/dev/null || broken "delete --force"
sleep 30
mkdir "$W/claims"
for s in s1 s2 s3; do t claims --server $s --data "$W/$s" >"$W/claims/$s.csv"; done
t restore "$W/b.tpb" --hosts keep --claims "$W/claims" >"$W/restore.log" 2>&1 || broken "$(cat "$W/restore.log")"
if [[ ${CONTROL:-} ]]; then
  connect v
  say "a host reads $(byte v 0)"
fi
within 60 paired v && {
  say "$(record v)"
  exit 0
}
tail -n 1 "$W/s1.log"
say "BUG: a minute after the restore: $(record v)"
exit 1
