#!/usr/bin/env bash
# Right: an agent of the last release can still fail over at the new level (docs/upgrade.md), wherever it reaches a quorum. Its link loses 20% of
# the packets. It promotes 8 volumes as their primary, and attaches. Each has 7,500 bytes of keys.
# Exit 0: each call was granted within its 10 s. 1: not so. 2: the set-up failed.
# CONTROL=1 stays at the old level, and CONTROL=new runs an agent of this build. LOSS and KEYS set the sizes.
OLD=${OLD:-$(.ci/release)} || exit 2
export OLD
PROXY=0 JUDGE=0 LIMIT=150 exec "$(dirname "$0")/run.sh" old-agent-hangs-on-lossy-link.py
