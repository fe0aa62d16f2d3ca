# The metrics' counts of cells can be late or wrong

**Found by** models that tested [status](../status.md) and [its advice](../status-advice.md). The first case is fixed.

| how it shows | cause |
| --- | --- |
| A cell that has lost all its seats was counted only after 70 to 80 s, if other cells waited for repair. `status` found it at once | The catalog's audit waited up to 60 s for repair |
| A cell whose move is decided, and cut off from its new members, is in no count. `status` reports it | The former members no longer count it, and the new ones do not yet |
| For about 3 s after a rack dies, no cell is short, and those that its nodes counted are missing | Each cell is counted by its first member that is thought to be up |

The first may be what a drill on real nodes saw, where the count stayed at 0 for 85 s. Counts that stood still for a storm's whole pause were not seen again: with 6,000 simulated volumes in a storm, they were right 5 s after a rack's death.

**Fix.** The audit no longer waits for repair, so it begins 10 s after a change. It still waits for a storm of failovers to end, for up to 60 s.

**Cost.** It asks after the cells of a dead node before repair has moved them, in one batch for each shard and member. That was not measured on a large fleet.

**Not built.** A former member could count a cell whose move is stalled. But one that is merely cut off after a finished move sees the same silence, and would raise the alert for a cell with no quorum that is whole.
No count can show a death before it is noticed.

**Tests.** `CatalogWatchTest.soonAfterTheWipeAlsoWhileOtherCellsWaitForRepair`. `HandoverTest.theCensusHasACellWhoseMoveIsStalled` and `RaceTest.alsoInAStorm` are expected failures.
