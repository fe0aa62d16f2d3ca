# An image of the same epoch overwrote the intact copy

**Found by** a tester, which was a model, with `testing/faults/pairs/old-image-overwrites-good-copy.sh`.

**How it showed.** Both servers lost power, and the secondary came back from a snapshot. It promoted, and emptied the primary.

**Cause.** The two never compared how far they had got, and a restarted primary let its secondary go first.

**Fix.** Each copy saves a count and what it has heard of its peer's. One that is behind gives way. If it has already gone on alone, the newer copy keeps its blocks. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.imageOfTheSameEpochGivesWayToItsPeer` and `imageThatWentOnAloneNeverReplacesTheNewerCopy`.

**Cost.** A few small syncs a second for each busy volume, and a restarted secondary waits 8 s. An image that starts while its peer is off still serves old blocks.
