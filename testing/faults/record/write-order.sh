#!/usr/bin/env bash
# Right: one Java client's writes to a volume keep their order (docs/protocol.md). Two clients send six writes at a time to
# the same volumes, while they restart, and while nodes are killed, drained and cut off.
# Exit 0: the order held. 1: it did not. 2: the set-up failed, or the rig itself made its calls out of order.
# CONTROL=1 restarts no client. With a built release in OLD, a third of the nodes run that.
PROXY=0 JUDGE=0 LIMIT=300 exec "$(dirname "$0")/run.sh" write-order.py
