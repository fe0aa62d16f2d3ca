# A bad sector and a crash erased the only good copy

**Found by** a tester, which was a model, with `testing/faults/blocks/bad-sector-wipes-good-copy.sh`.

**How it showed.** A secondary with an unreadable block took over. It recruited the former primary, which emptied its image, and the copying then failed at that block for ever.

**Cause.** Receiving began by destroying.

**Fix.** A new copy arrives in a subfolder, and replaces the former one only once it is whole. `trust-copy` gives the volume to the former copy. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.recruitHasItsFormerBlocksOrWholeOnesWheneverItsPrimaryDies`, `operatorDeclaresFormerCopyGood` and `FormsTest.newCopyReplacesFormerBlocksOnlyOnceKept`.

**Cost.** A returning server needs room for both. Nothing scrubs a secondary, so the host cannot read that block until an operator acts.
