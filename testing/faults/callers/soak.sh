#!/usr/bin/env bash
# No find: keyed retries, follows and watches through agents and nodes, under faults. SECS and SEED set the run. Right: exit 0.
LIMIT=$((${SECS:-120} + 170))
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.sh"
fleet 12
python3 "$here/soak.py" "${SECS:-120}" "${SEED:-1}"
