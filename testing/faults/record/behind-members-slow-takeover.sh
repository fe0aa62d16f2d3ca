#!/usr/bin/env bash
# Right: a caller with a credential is answered wherever it reaches a quorum (CHANGELOG.md). Three members miss a put of 7,000 bytes
# to each of 40 volumes. Then the nodes are cut from each other, and the secondary's agent (this build) needs those three,
# over a link that loses 20% of the packets. The last release only founds the cluster.
# Exit 0: each promote was granted within its 10 s. 1: not so. 2: the set-up failed. CONTROL=1 stays at the old level.
OLD=${OLD:-$(.ci/release)} || exit 2
export OLD
PROXY=0 JUDGE=0 LIMIT=150 exec "$(dirname "$0")/run.sh" behind-members-slow-takeover.py
