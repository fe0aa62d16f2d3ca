# The clean-up dropped seats of a cell that was in use

**Found by** a model that read the code for places where silence counts as proof.

**How it showed.** In simulation, three members had a seat but no state, a fourth was wiped, and the other three were silent. The three dropped their seats, and the cell was lost when the silent ones returned.

**Cause.** A seat with no state went once all but three nodes said that they had none. A wiped node says so too.

**What can reach it.** Since 0.5.0 a creator names a cell only after [all seven seats have synced its state](../seven-seats.md). So a seat with no state is itself the proof that its cell is unused, and no other node's word is needed. Only rows from a creator of 0.4.0 or earlier lack that proof, and a row does not say who made it.

**Fix.** A node notes which rows have no state when this release first opens its log. One of those goes only if every node answers that it has no state. The cell could then be in use only if all four holders had lost their disks.

**Not taken.** Asking that of every seat. Unused seats arise mostly while nodes are dead, and a drain waits for them, so one dead node would hold up drains all over a large cluster.

**Test.** `TidyingTest.inheritedSeatsWithNoStateOutlastOneEmptyDiskAndThreeSilentNodes` and `aDeadNodeHoldsUpOnlyTheFreeingOfInheritedSeats` fail without the fix.

**Cost.** One pass over the rows at the first start. A node that has such a row from before the upgrade finishes a drain only once every node answers or is removed.
