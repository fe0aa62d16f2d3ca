#!/usr/bin/env bash
# A cell follows its volume from zone a to zone b. Just after the offers of seats, the nodes of a stop reaching those of b,
# for 40 s. Meanwhile the swap's driver is killed and started again, on its disk and with its mark.
# Then the network is whole, and all 21 nodes run.
# Right: the volume serves again. It gets WAIT seconds (90).
# CONTROL=1: the same cut, but the driver is not restarted.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=$((${WAIT:-90} + 330))
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/window.sh"
AGE=100 # Each node passes over its rows once, 120 s after its start. That must be before the heal.
window drop
[[ $CONTROL ]] || {
  crash $driver
  start $driver
  say "$driver is restarted"
}
sleep 38
heal
healed=$SECONDS
say "the network is whole"
until ((SECONDS > healed + ${WAIT:-90})); do
  got=$(ask s4 promote "$promote")
  cli=$(t read v1 --timeout 5 2>&1)
  say "$((SECONDS - healed)) s after: agent $got; tidepool read: $cli"
  [[ $got == *'"outcome":"ok"'* || $cli == ok* ]] && {
    ((SECONDS - healed > 90)) && exit 1
    passed
  }
  sleep 10
done
t status | head -1
t explain v1
exit 1
