# A node that missed a deletion could not be drained

**Found by** a model that tested repair.

**How it showed.** A node was down while volumes were deleted, until the other members had dropped their rows. Its drain then stopped at five replicas, and `remove` was refused.

**Cause.** The failed swap asked for a look-up in the catalog. That was skipped, since the row had seven healthy members: a draining one counts as healthy.

**Fix.** The look-up is skipped only if the cell also needs no swap. A draining node looks up each seat that it still has after 20 s, whoever's turn it is, and stops counting it once the catalog has disowned the cell.

**Cost.** None that was seen.

**Test.** `DrainTest.aNodeThatMissedADeletionIsDrained`.
