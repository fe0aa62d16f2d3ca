#!/usr/bin/env bash
# From the root of any built checkout, as root: all.sh [SEED]. Records callers under faults in seven runs, and judges each record.
# It takes about 20 minutes on six idle cores. Exit 0: every promise held. 1: one is broken. 2: a set-up failed.
# KEEP=DIR keeps the records and logs there. ONLY lists the runs to make.
run=$(dirname "$(readlink -f "$0")")/run.sh
seed=${1:-1}
worst=0

play() {
  local name=$1
  shift
  [[ ${ONLY:-$name} == *$name* ]] || return 0
  echo "== $name"
  env KEEP="${KEEP:+$KEEP/$name}" "$@"
  local rc=$?
  echo "== $name: exit $rc"
  ((worst == 1 || rc == 0)) || worst=$rc
}

single=kill,term,reboot,pause,freeze,nospace,mtu,agentkill,agentpause,clientkill,isolate,members,thin,partial,dup,slow,drain
play overlapping LOOP=1 LANES=2 PACE=12 "$run" load.py 180 "$seed" all
play single LOOP=1 LANES=1 GAP=2 PACE=16 STRICT=1 "$run" load.py 150 "$seed" "$single"
play disks LOOP=1 LANES=1 GAP=1 PACE=40 BARS=0 REVOKE=0 "$run" load.py 150 "$seed" clone,clone,rollback,wipe3,wipe3,retire,stale,partial
play flood PROXY=0 COLD=2000 LANES=1 PACE=16 STRICT=1 BARS=0 REVOKE=0 "$run" load.py 45 "$seed" flood
play ragged PROXY=0 "$run" ragged.py 18 "$seed"
play edges PROXY=0 JUDGE=0 "$run" edges.py
play pollers PROXY=0 JUDGE=0 "$run" pollers.py 3000
exit "$worst"
