#!/usr/bin/env bash
# Right: one Java client's writes to a volume keep their order (docs/protocol.md#a-request), also if full members end one that has a
# vote. Exit 0: that put is unknown, and never replaces the next. 1: it does, or is called not applied. 2: the set-up failed.
# CONTROL=1 lets the first put reach every member.
JUDGE=0 PROXY=0 LIMIT=150 exec "$(dirname "$0")/run.sh" given-up-write-keeps-order.py "$@"
