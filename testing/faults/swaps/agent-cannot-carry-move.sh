#!/usr/bin/env bash
# A cell follows its volume from zone a to zone b. Just after the offers of seats, the nodes of a stop reaching those of b.
# The secondary's agent, with its server's credential, reaches all 21 nodes. No node or disk fails.
# Right: its promote is granted. It gets 30 s.
# CONTROL=1: no cut. KEY=1: the same cut, but the agent has the cluster's key.
export TIDEPOOL_API_SECURITY=PROXIED # tokens go over plain HTTP
LIMIT=280
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../disks.sh"
. "$(dirname "$0")/window.sh"
if [[ $CONTROL ]]; then window accept; else window drop; fi
for i in {1..6}; do
  got=$(ask s4 promote "$promote")
  say "promote: $got"
  [[ $got == *'"outcome":"ok"'* ]] && passed
done
exit 1
