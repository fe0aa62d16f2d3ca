# A cell with no slack waited for a slow spare

**Found by** a model that tested repair.

**How it showed.** One of three racks was off, a node of the second died, and that rack's spare was slow. After 25 s, 3,355 of 5,064 cells still had no slack, though the third rack had idle spares. After one more death, 49 of 100 attaches were granted.

**Cause.** [A fix](wiped-rack-gives-another-a-majority.md) kept one slow node in a plan to avoid a rack's majority. Where the plan asked only that node, the exception for cells with no slack was never reached.

**Fix.** A cell that lacks two members or more keeps a slow node only if its plan also asks a quick one. On real processes no cell lacked slack after 10 s, and all 100 attaches were granted.

**Cost.** Such a cell can have a majority in one rack until it [moves](slow-spare-gives-a-rack-a-majority.md).

**Test.** `NeglectTest.aCellWithNoSlackDoesNotWaitForASlowSpare`.
