# A swap with one vote is finished after a refill, though its newcomers are dead

**Found by** a model that tested [the fixes of stale swaps](refill-spreads-vetoed-swap.md) on real processes.

**How it showed.** A swap to another rack had one vote, and the rack died. A wiped member refilled without hearing the voter. The swap was then decided in 5 to 20 of 124 cells, which had three voters until the rack returned. `status` showed that.

**Cause.** It is inferred from logs and the code. Repair's test of a swap and the members' veto both go by the node's view. The survivors had been cut off from half of the cluster, so a newcomer that had been dead for 15 s still counted as up.

**Open.** No fix was tried. Before it adopts a swap that ends fills, repair could ask that swap's members, as `SlotCloser` does. It could also go round such a swap whenever some quorum allows that.

**Test.** The script `swaps/repair-finishes-swap-to-dead-rack` is expected to fail. The script `swaps/refill-spreads-vetoed-swap` checks only volumes, and not the catalog's cells. It failed once, probably as a swap was decided during its set-up.
