#!/usr/bin/env bash
# Right: an HTTP watch that cannot hear its cell fails within 30 s (docs/api.md). An agent follows 5,000 volumes, and has one
# watch with a timeout of 40 s. Then no packet reaches the agent, and the watched volume fails over.
# Exit 0: the watch failed in time. 1: it ended later, or as `ok` with no news. 2: the set-up failed.
# CONTROL=1 leaves the follow out.
PROXY=0 JUDGE=0 LIMIT=200 exec "$(dirname "$0")/run.sh" watch-ok-behind-cut.py
