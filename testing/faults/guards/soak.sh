#!/bin/bash
# Nine nodes, four agents and tokens under faults, while servers are barred, removed and revoked, and the key is rotated.
# Right: no barred or revoked server gets anything, and no other is refused. SECS and SEED set the run.
LIMIT=$((${SECS:-300} + 120))
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
python3 "$here/soak.py"
