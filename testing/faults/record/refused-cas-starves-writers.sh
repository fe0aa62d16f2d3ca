#!/usr/bin/env bash
# Right: a caller that reaches a quorum commits, and no writer starves another (docs/promises.md, docs/protocol.md#rivals).
# One Java client keeps asking for a lock with a `cas` that is refused, one call at a time: 20,000 times, and then ten times
# a second. No node or link has a fault. Exit 0: another's put and switchover are answered. 1: they time out.
# 2: the set-up failed. CONTROL=1 has the client poll with `get`.
PROXY=0 JUDGE=0 LIMIT=250 exec "$(dirname "$0")/run.sh" refused-cas-starves-writers.py
