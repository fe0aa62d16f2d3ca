# `what-if` counted no thin cell, as each member left it to another

**Found by** a model that ran [every seeded test on fresh seeds](../honest-tests.md).

**How it showed.** In simulation, each catalog shard's first member lacked its row. On 7 of 30 seeds, the forecast for stopping two of seven nodes counted no shard with a slack of one. `rollout` and `what-if --keep-slack` go by those counts.

**Cause.** If a cell's counter has no row, the first member that has one counts it. One thin cell is enough to refuse a stop, so each member left off after its first, even if that was another's to count. Nodes take their cells in different orders, so all could leave off at such a cell.

**Fix.** A member leaves off only at a cell that it has counted, or whose counter has the row.

**Cost.** Where counters lack rows, a member asks about a few more cells.

**Test.** `SlackProofTest.aShardWhoseCounterHasNoRowIsNotPassedOver` runs 12 seeds. Three fail without the fix, and none of 48 with it. It was not run on real processes.
