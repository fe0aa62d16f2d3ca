# The metrics' counts of cells can be late or wrong

**Found by** models that tested [status](../status.md) and [its advice](../status-advice.md). It is open, and no fix was tried.

| how it shows | cause |
| --- | --- |
| A cell that has lost all its seats is counted only after 70 to 80 s, if other cells wait for repair. `status` finds it at once | The catalog's audit waits up to 60 s for repair, and longer in a storm |
| A cell whose move is decided, and cut off from its new members, is in no count. `status` reports it | The former members no longer count it, and the new ones do not yet |
| For about 3 s after a rack dies, no cell is short, and those that its nodes counted are missing | Each cell is counted by its first member that is thought to be up |

The first may be what a drill on real nodes saw, where the count stayed at 0 for 85 s. Counts that stood still for a storm's whole pause were not seen again: with 6,000 simulated volumes in a storm, they were right 5 s after a rack's death.

**Tests.** `CatalogWatchTest.soonAfterTheWipeAlsoWhileOtherCellsWaitForRepair` and `HandoverTest.theCensusHasACellWhoseMoveIsStalled`, expected failures.
