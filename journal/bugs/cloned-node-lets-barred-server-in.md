# A cloned node let a barred server get copies

**Found by** a model that tested disks, reboots and bars.

**How it showed.** Four nodes were cut off, and a clone of one was started on the other side. `bar` counted three silent nodes, and exited with 0. The four compared rosters with each other, and voted to attach the barred server: 12 of 14 attaches, in 3 of 3 runs.

**Cause.** A bar [may miss three nodes](silent-node-blocks-bar.md), but it counts names, and two processes had one name.

| option | trouble |
| --- | --- |
| Members always compare with five nodes | An attach waits though it reaches a majority |
| The clone records the address that it displaced | A clone can have the same address |
| **The bar counts one more miss if any node may have a twin** | Chosen |

**Fix.** The roster already shows whether a node has had more than one incarnation. If one that answered has, three silent nodes are too many for `bar`, `unbar` and `remove-server` to succeed. They still leave their notices, so only the verdict changes.

**What it rests on.** At most one such original runs. And the clone has announced itself before the bar's search ends.
A disk that was unmounted for the bar was such an original too, until [a start ended a node's say](../proof-of-no-bar.md).
Counting every possible twin would fail all bars in a cluster whose nodes have rebooted. `MissedBarTest.norAreTheRunningOriginalsOfTwoClones` is an expected failure.

**Cost.** A reboot looks like a clone. So in most clusters these commands now succeed with two silent nodes, not three. The set-up of `RenewedMemberTest` has that case, and now expects the unknown verdict.

**Test.** `MissedBarTest.norIsANodeWhoseCloneAnswersInItsName`, and the one after it. On real nodes `bar` now exits with 4 there.
