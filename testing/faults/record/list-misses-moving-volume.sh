#!/usr/bin/env bash
# A volume's seven nodes (zone a) are drained into zone b, which is 250 ms away. While the seats are on offer, s3 is attached and
# becomes the primary. Then zone a stops reaching zone b for a few seconds. Every node runs, and the operator reaches them all.
# Right: `list --server s3` has the volume or says that it is incomplete, and once `bar s3` has exited with 0, s3 is no primary.
# NOCUT=1: no cut, only the delay, and one list. CONTROL=1: s3 becomes the primary before the swap begins; all else is the same.
# The window is some 250 ms, which a busy machine can miss. So a run whose set-up fails is repeated, up to three times.
for try in 1 2 3 4; do
  KEEP=${KEEP:+$KEEP/$try} JUDGE=0 LIMIT=${LIMIT:-120} "$(dirname "$0")/run.sh" list-misses-moving-volume.py
  rc=$?
  ((rc == 2)) || break
done
exit $rc
