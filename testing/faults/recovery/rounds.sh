#!/bin/bash
# Not a find: a load with disasters and recoveries. Right: no epoch goes back or has two primaries, and each volume is
# at least as new as the backup and the survivors. SEED and RUN (seconds) vary it.
LIMIT=$((${RUN:-120} + 130))
here=$(dirname "$0")
. "$here/../lib.sh"
fleet 9
python3 "$here/rounds.py" "$W" "${RUN:-120}" "${SEED:-1}"
