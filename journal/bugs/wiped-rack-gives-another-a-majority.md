# A rack that returned wiped left another with a majority

**Found by** a model that tested the fixes to repair.

**How it showed.** One of three racks went off, volumes failed over, and it returned with empty disks. When a rack with no copies then stopped, 159 and 428 of 3,000 attaches got no answer.

**Cause.** [A fix to repair](disks-die-faster-than-repair.md) replaces wiped members that are slow, and took the quick nodes whatever shape that gave. A cell that awaits an attach did not move, so the shape stayed.

**Fix.** The quick nodes are taken only if that gives no rack, zone or machine a new majority. Otherwise one slow node is kept, or else all. Only [a cell at risk](no-slack-waits-for-slow-spare.md) takes the worse shape before it waits, as its data is at stake.

**Cost.** Some cells wait for a slow node for their last seat. One that was at risk has a worse shape until it [moves](slow-spare-gives-a-rack-a-majority.md).

**Test.** `NeglectTest.butASlowRackThatWasWipedGivesNoOtherAMajority`.

**Checked** by a model that wrote none of it. The test fails without the fix, in 366 of 1,000 cells.
