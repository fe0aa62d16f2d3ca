# A server on an old image served while its peer was off

**Found by** a reviewer, which was a model.

**How it showed.** A server started from an image of the present epoch, heard nobody, and served old blocks. So did a volume's only copy.

**Cause.** Only the peer knew how far the copy had got.

**Fix.** The primary puts both copies' counts into `last-served` while hosts write. A copy whose disk holds a lower count is not whole. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.imageServesNothingWhileItsPeerIsOff` and `imageOfAnOnlyCopyWaitsForTheOperatorsWord`, and `testing/faults/pairs/image-serves-while-its-peer-is-off.sh`.

**Cost.** A server whose hosts write makes up to two writes to cells each second. An only copy that is put back from an image needs `trust-copy`.
