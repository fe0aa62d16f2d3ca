# One cell stayed short of a member with all nodes up

**Trigger.** Seen once in three runs of `SOAK_ZONES=1 testing/soak/run 1 3`, at 63a47db2. The other two were of earlier commits. In its last round n1 was drained, n4 lost power half a second later, and n9 was killed 7 s after that. All returned.

**Effect.** For the 180 s that the soak waits, one of 1,349 cells could lose only two more members, and `status` showed one task queued. Every volume answered, and no answer was wrong. The eight earlier rounds were whole within a second.

**Cause.** The disks showed a leftover: the abandoned first try of a creation. One member had its state, three had no row, and three were wiped. Its swap failed again and again, and the look-up that would have set it aside was a chore in the same queue. Why that chore never succeeded was not traced.

**Fix.** A failed swap has the cell [settled at once](../leftovers.md), outside the queue.

**Test.** `LeftoverTest.aSwapThatCannotSucceedIsSoonGivenUp` has those rows, and fails without the fix.
