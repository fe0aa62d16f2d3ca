#!/usr/bin/env bash
# Right: a caller with a credential is answered wherever it reaches a quorum, even if the members cannot reach each other
# (CHANGELOG.md). An agent takes volumes over through two zones, and is cut off until its decisions are lost. Then it
# reaches another two zones, with 10% loss (LOSS), and writes.
# Exit 0: all writes were answered in 10 s. 1: one was not. 2: the set-up failed.
# CONTROL=1 stays at the old level. The agent is of the last release, unless AGENT=new.
OLD=${OLD:-$(.ci/release)} || exit 2
export OLD
JUDGE=0 LIMIT=150 exec "$(dirname "$0")/run.sh" lost-decision-slow-write.py
