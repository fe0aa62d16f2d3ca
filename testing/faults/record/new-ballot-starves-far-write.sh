#!/usr/bin/env bash
# Right: a caller that reaches a quorum commits (docs/promises.md), at least mostly if its only rival writes every 3 s. The two
# quorums share one member, and the caller has a credential and a round trip of 900 ms. Exit 0: three fifths of its writes are
# answered. 1: fewer are. 2: the set-up failed. CONTROL=1 has the rival stop writing first.
JUDGE=0 LIMIT=150 exec "$(dirname "$0")/run.sh" new-ballot-starves-far-write.py
