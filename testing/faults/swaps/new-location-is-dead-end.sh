#!/usr/bin/env bash
# A cell follows its volume from zone a to zone b. Just after the offers of seats, the nodes of a stop reaching those of b.
# A new client with the cluster's key, which reaches all 21 nodes, gets the new location from the catalog. No node or disk fails.
# Right: its promote is granted. It gets 30 s.
# CONTROL=1: no cut.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=280
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/window.sh"
KEY=1
if [[ $CONTROL ]]; then window accept; else window drop; fi
for i in {1..5}; do
  got=$(t promote v1 --server s4 --epoch 5 --timeout 5 2>&1)
  code=$?
  say "tidepool promote: exit $code, $got"
  ((code == 0)) && passed
  ((code == 2)) && fail usage
done
say "a client that still has the old location, in the same cut: $(ask s4 promote "$promote")"
exit 1
