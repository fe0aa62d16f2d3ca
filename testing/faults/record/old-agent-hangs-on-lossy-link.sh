#!/usr/bin/env bash
# Right: an agent of 0.7.0 can still fail over at level 6 (docs/upgrade.md), wherever it reaches a quorum. Its link loses 20% of
# the packets. It promotes 8 volumes as their primary, and attaches. Each has 7,500 bytes of keys. OLD is a built 0.7.0.
# Exit 0: each call was granted within its 10 s. 1: not so. 2: the set-up failed.
# CONTROL=1 stays at level 5, and CONTROL=new runs an agent of this build. LOSS and KEYS set the sizes.
PROXY=0 JUDGE=0 LIMIT=150 exec "$(dirname "$0")/run.sh" old-agent-hangs-on-lossy-link.py
