#!/usr/bin/env bash
# Right: a follow says `current` only if it has named every volume that was created over 30 s before.
# Four storage servers are paused for a minute, as virtual machines are: the agent does not run, and its packets are lost.
# Each gets a new volume at the start of that. Exit 0: that holds. 1: a resumed stream said `current` without that volume.
# 2: the set-up failed. CONTROL=1 loses the same packets, but lets the agents run.
PROXY=0 JUDGE=0 LIMIT=200 exec "$(dirname "$0")/run.sh" follow-current-after-pause.py
