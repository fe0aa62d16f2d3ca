# A long creation put new cells on drained nodes

**Found by** a model that tested repair.

**How it showed.** A bulk creation was paused while a rack was drained. It went on, and once the rack was stopped 2,857 of 12,000 volumes had no quorum.

**Cause.** A creator places by the roster that it fetched at its start, and a draining node granted any seat.

**Fix.** A draining node refuses seats in cells that do not name it, to creators and to swaps alike. A creator avoids a node that refuses. A seat that was granted before the drain holds the drain up until it is moved or dropped.

**Wrong turns.** After that the script still failed, though every volume could be read. The cells that the creator had given up were left on three
nodes, and `status` counted them as waiting for the drained ones. It now asks the catalog about any cell without a quorum.

**Cost.** A rollout runs no canary on a draining node. A creator of 0.5.0 with an old roster fails those volumes, and must be run again.

**Test.** `DrainTest.aCreatorWithAnOldRosterPutsNoCellOnADrainedNode`, the two tests after it, and `aCellThatItsCreatorGaveUpDoesNotWaitForTheDrainedNodes`.
