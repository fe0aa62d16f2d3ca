#!/usr/bin/env bash
# The cluster is lost, and a new one is founded without --for-restore. Before the restore, somebody makes a volume of the
# old name on two other servers, a host opens it, and the agents get a rolling restart. The operator then does as
# the runbook says: deletes that volume, and runs `restore` again.
# Right: "Blocks are dropped only if the catalog proves their volume's deletion. So they stay ... in a new cluster",
# and the restored volume has its data.
# CONTROL=1: no host opens the early volume.
source "$(dirname "$0")/common.sh"
holders() {
  local s
  for s in s1 s2 s3 s4; do [[ $(od -An -tx1 -N1 "$W/$s/volumes/v/blocks.raw" 2>/dev/null) == ' 11' ]] && echo -n "$s "; done
}
cluster 4
agent s1 s2 s3 s4
volume v s1 s2
connect v
io v 'write -P 0x11 0 1M' && within 30 is v 'epoch 3, primary s1, secondary s2' || broken "first write"
t backup "$W/b.tpb" >/dev/null 2>&1 || broken backup
say "wrote 11; $(record v)"
lose_cluster
stop s1 s2 s3 s4 connect-v
cluster 4
agent s1 s2 s3 s4
volume v s3 s4
if [[ ! ${CONTROL:-} ]]; then
  connect v
  io v 'read 0 4k' && within 30 paired v || broken "early volume"
  for s in s4 s1 s2; do
    stop $s
    agent $s
    sleep 4
    within 40 paired v
  done
fi
sleep 15
say "the early volume: $(record v); the old data is on: $(holders)"
t restore "$W/b.tpb" --hosts keep --claims "$W/claims" 2>&1 | tail -n 2
t delete v >/dev/null || broken delete
sleep 3
[[ ${CONTROL:-} ]] || stop connect-v
t restore "$W/b.tpb" --hosts keep --claims "$W/claims" >"$W/restore.log" 2>&1 || broken "$(cat "$W/restore.log")"
connect v
got=$(WAIT=20 byte v 0)
say "restored: $(record v); a host reads $got; the old data is on: $(holders)"
[[ $got == 11 ]] && exit 0
grep -h ' v: ' "$W/s1.log" | tail -n 4
say "BUG: the old volume's blocks were given up"
exit 1
