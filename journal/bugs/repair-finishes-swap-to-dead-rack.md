# A swap with one vote is finished after a refill, though its newcomers are dead

**Found by** a model that tested [the fixes of stale swaps](refill-spreads-vetoed-swap.md) on real processes.

**How it showed.** A swap to another rack had one vote, and the rack died. A wiped member refilled without hearing the voter. The swap was then decided in 5 to 20 of 124 cells, which had three voters until the rack returned. `status` showed that.

**Cause.** Repair's test of a swap and the members' veto both went by the node's view. The survivors had been cut off from half of the cluster, so a newcomer that had been dead for 15 s still counted as up.

**Fix.** A member no longer takes its view for proof of life. Before it votes for a swap that ends a fill and costs two running members or more, it reads the cell at the swap's seats, and [four must answer](../fills-across-a-swap.md#the-rules-that-shipped).
That holds against every proposer, clients too. Repair hands a vetoed swap to the driver, which goes round it. No message or stored form changed.

**Test.** `RefillTest.norIfItsDeadNewcomersPassForAlive` loses its cell without the fix, to repair and to a client. `VIEW_IS_PROOF` in `staleswap.pml` shows it too. The script `swaps/repair-finishes-swap-to-dead-rack` failed two of two runs before, and passed seven of seven after, four of them before the last rule was added.

**Cost.** Such a swap is vetoed once even if it is harmless, and each member sends a read to seven nodes or more. A cell that is bound to it waits about 0.1 s and two rounds longer.
