# Copies that 0.7.0 had made again passed for altered

**Found by** a tester, which was a model, with `testing/faults/pairs/way-back-leaves-a-stale-mark.sh`.

**How it showed.** Two agents went back to 0.7.0, which made their copies again. After the next upgrade neither served, and `trust-copy` refused both.

**Cause.** The driver of 0.7.0 truncates the image, and leaves [the second file's mark](running-copy-truncated.md). A state of 0.7.0 from which this release took `whole` then looked like [a half-made copy](trust-copy-takes-old-half-copy.md).

**Fix.** An agent that finds a state of 0.7.0 removes `blocks.mark`, and the driver marks both files anew. Whether a copy may be half made is now settled as its state is read.

**Tests.** `FormsTest.stateThatRelease07SavedLaterCountsAndGetsItsRoom`, `EvidenceTest.wordIsTakenForCopyThatRelease07LeftWhole`, and the script.
