# After an interrupted `restore`, `what-if` called a harmless stop unsafe

**Found by** a model that tested the fixes to recovery. 0.5.0 has it too.

**How it showed.** A `restore` was killed and run again, and every volume attached a secondary. `what-if server:s1` then said that 504 of 3,000 volumes would lose every copy, and named healthy ones. No data was at risk.

**Cause.** The cells of the first restore that never won their names keep one copy until the scrub removes them. The member that counts a cell asked the catalog only if the cell could not commit.

**Fix.** It now also asks about a cell that the stop would harm, if no client has used it. It leaves the cell out only if a fresh read of the catalog gives the name to another cell, or to none. Silence counts as harm.

**Wrong guess.** At first a cell whose name has no entry still counted, for fear that a recovered shard lacks living volumes. But a rebuild names or seals each cell that it finds, and repair retires a cell on the same evidence.

**Limits.** The false alarm stays until the scrub if one node counts more than 4,096 such cells, or cannot ask about them in time. Once a node has found 32 cells that are truly harmed, it counts the rest unasked, so the numbers of an unsafe stop can be too high.

**Cost.** One look-up for each such cell, in each `what-if`. A silent catalog adds a second.

**Test.** `UnclaimedCellsTest.oneThatLostItsNameIsNoVolumeInTrouble`, and the tests after it for the other side. `oneWhoseNameHasNoEntryIsNoVolumeInTrouble` is for a command that was not run again.
