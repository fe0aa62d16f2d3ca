#!/usr/bin/env bash
# Right: a caller that reaches a quorum commits, and a busy writer starves no other write from under 300 ms away
# (docs/promises.md, docs/protocol.md#rivals). The quorums of a busy primary and of its secondary share one member, and the
# secondary's round trip is 100 ms. Exit 0: all writes are answered. 1: some end as forgotten or time out. 2: the set-up failed.
# CONTROL=1 has the primary stop writing first.
JUDGE=0 LIMIT=150 exec "$(dirname "$0")/run.sh" busy-primary.py 50 40
