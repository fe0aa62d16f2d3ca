#!/usr/bin/env bash
# Right: busy writers cannot starve a promote (docs/protocol.md#rivals). The quorums of a busy primary and of its secondary
# share one member, the nodes cannot reach each other, and the secondary's round trip is 1 s. Exit 0: its promotes are granted,
# as by 0.7.0. 1: some time out after 10 s. 2: the set-up failed. CONTROL=1 has the primary stop writing first.
JUDGE=0 LIMIT=150 exec "$(dirname "$0")/run.sh" busy-primary.py 500 0 cut
