#!/bin/bash
# Rounds in which a secondary reaches a bare quorum with stale members, and the nodes cannot reach each other.
# Right: a promote that the cluster file gets is also granted to the server's credential. SECS, SEED and N set the run.
LIMIT=$((${SECS:-300} + 120))
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
python3 "$here/quorums.py"
