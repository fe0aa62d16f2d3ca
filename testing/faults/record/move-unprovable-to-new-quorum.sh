#!/usr/bin/env bash
# Right: a caller with a credential is answered wherever it reaches a quorum, even if the members cannot reach each other
# (CHANGELOG.md). The nodes are cut from each other amid a drain, and the agent reads each volume. Then it reaches only the
# newcomer and three members that stay, and promotes the volumes whose cells have moved.
# Exit 0: all were answered. 1: one was not. 2: the set-up failed, or the cut met no move.
# CONTROL=1 stays at the old level. AGENT=old runs an agent of the last release.
OLD=${OLD:-$(.ci/release)} || exit 2
export OLD
AGENT=${AGENT:-new} JUDGE=0 LIMIT=150 exec "$(dirname "$0")/run.sh" move-unprovable-to-new-quorum.py
