#!/usr/bin/env bash
# Two ordinary ways to hand over a file: a backup through a pipe, as from gpg or zcat, and CSV with a row commented out.
# Right: the backup is restored, or the refusal blames the pipe. A row that begins with # is skipped or refused.
# CONTROL=1 uses a plain file, and deletes the rows.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/common.sh"
layout z:r1:2 z:r2:2 z:r3:3
boot
volumes v 3 s-r1 s-r2
t backup "$W/backup" >/dev/null 2>&1 && t delete v1 >/dev/null || bad_setup backup
wrong=0
if [[ ${CONTROL:-} == 1 ]]; then t restore "$W/backup" --trust-records; else t restore <(cat "$W/backup") --trust-records; fi 2>&1 |
  tee "$W/said" | tail -n 1
grep -qE 'cut short|damaged' "$W/said" && wrong=1
rows() { printf '%s\n' "$@" | if [[ ${CONTROL:-} == 1 ]]; then grep -v '^#'; else cat; fi >"$W/rows.csv"; }
rows volume,primary,secondary new,s-r1,s-r2 '#postponed,s-r1,s-r2'
t create --csv "$W/rows.csv" 2>&1 | tail -n 1
rows server,zone,rack new,z,r1 '#retired,z,r1'
t add-servers "$W/rows.csv"
{
  t list
  t servers
} 2>&1 | grep '^#' && wrong=1
exit $wrong
