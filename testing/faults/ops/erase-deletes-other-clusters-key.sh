#!/usr/bin/env bash
# A machine has a cluster under TIDEPOOL_CLUSTER, and a scratch one made with `up --cluster scratch/cluster --data scratch/data`.
# The operator clears the scratch one with `down --erase --data scratch/data`, and forgets --cluster.
# Right: it is refused, or only the scratch cluster goes. The other one keeps its cluster file, which holds the only copy of its key.
# CONTROL=1: --cluster is given.
LIMIT=300
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
small=(--no-rehearsal --replicas 1000 --max-volumes 1000 --no-api)
SHOW=1 must up "${small[@]}"
must create vol-1 s1 s2
SHOW=1 must up "${small[@]}" --cluster "$W/scratch/cluster" --data "$W/scratch/data"
say down --erase --data "$W/scratch/data" ${CONTROL:+--cluster "$W/scratch/cluster"}
ls "$W" | xargs
say read vol-1 && exit 0
say down
SHOW=2 say up "${small[@]}"
exit 1
