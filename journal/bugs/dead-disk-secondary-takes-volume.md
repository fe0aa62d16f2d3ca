# A secondary with a full or dead disk took the volume

**Found by** a tester, which was a model, with `testing/faults/blocks/dead-disk-secondary-takes-volume.sh`.

**How it showed.** At the primary's clean restart the secondary promoted, could not save the record, and served nothing.

**Cause.** A promote rested on what the server remembered.

**Fix.** A server syncs its state before it promotes. If it still cannot save the new record, it gives the volume back. A primary keeps room for its states. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.secondaryWithFullDiskDoesNotTakeTheVolume`.

**Cost.** One more synced file in each failover.
