#!/usr/bin/env bash
# Right: an agent of the last release can still fail over at the new level (docs/upgrade.md). Two of them each promote 500 volumes as their primary,
# as when the secondaries' server has died. Each volume has 7,000 bytes of keys. Nothing else is wrong.
# Exit 0: all were granted within 10 s. 1: not so. 2: the set-up failed.
# CONTROL=1 stays at the old level, and CONTROL=new runs agents of this build. AGENTS, VOLUMES and KEYS set the sizes.
OLD=${OLD:-$(.ci/release)} || exit 2
export OLD
PROXY=0 JUDGE=0 LIMIT=200 exec "$(dirname "$0")/run.sh" old-agents-storm-collapses.py
