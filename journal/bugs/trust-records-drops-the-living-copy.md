# A recovery that named a dead primary gave up the only complete copy

**Found by** a tester, which was a model, with `testing/faults/pairs/trust-records-drops-the-living-copy.sh`.

**How it showed.** A disaster took four nodes and a primary. `--trust-records` gave the volume to that primary alone. The secondary had every write, but never served again.

**Cause.** A copy that a record left out was never whole again.

**Fix.** The secondary keeps its blocks, and `trust-copy` makes it the primary. If claims proved the record, it stays whole for as long as nobody has served without it. [Without claims that lost writes](restore-makes-dropped-copy-whole.md). So it takes the volume after `bar` and `attach`, or by itself if the primary returns empty. A restore resets `last-served`, so this needs a primary that is known to put that key. Otherwise `trust-copy` does it. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.restoreToWipedPrimaryFallsBackOnTheSecondary` and `keyThatRestoreHasResetProvesNothingOfPrimaryThatWouldNotPutIt`.

**Cost.** None.
