# A new volume never opened if its epoch changed during the first copy

**Found by** a model, [in simulation](../promise-check.md#the-changes).

**How it showed.** An operator promoted while the primary made the first copy. That server took the blocks for another volume's.

**Cause.** The blocks bore a first epoch that the cell could no longer be given, and nothing proved that no host had used them.

**Fix.** A first copy stays `partial` until the cell has its first epoch. If a read in a later epoch lacks that, the copy is dropped and made again.

**Cost.** One more save at a volume's first opening.

**Test.** `CopyTest.newVolumeOpensWheneverItsEpochChanges`.
