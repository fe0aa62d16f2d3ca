#!/usr/bin/env bash
# Right: an agent of 0.7.0 can still fail over at level 6 (docs/upgrade.md). Two of them each promote 500 volumes as their primary,
# as when the secondaries' server has died. Each volume has 7,000 bytes of keys. Nothing else is wrong. OLD is a built 0.7.0.
# Exit 0: all were granted within 10 s. 1: not so. 2: the set-up failed.
# CONTROL=1 stays at level 5, and CONTROL=new runs agents of this build. AGENTS, VOLUMES and KEYS set the sizes.
PROXY=0 JUDGE=0 LIMIT=200 exec "$(dirname "$0")/run.sh" old-agents-storm-collapses.py
