# A reader's credential could overwrite every volume

**Found by** a model that read the manual beside the promises.

**How it showed.** The manual said so. One stolen credential of one host could destroy all supervised data.

**Cause.** Every host got the driver's own key, and the driver's export was writable.

**Fix.** Each credential gets a gate and key of its own. The gate refuses whatever is not known to be harmless, unless the volume's key `writers` names that credential. See [the design](../gate.md).

**Test.** `GateTest.readerChangesNothing`, `GatesTest`, and `testing/faults/outside/reader-overwrites-every-volume.sh`.

**Cost.** An upgrade step: set `writers` on each volume before its agents are upgraded. A reader can still read every volume.
