# `trust-copy` refused a whole backup of 0.7.0

**Found by** a tester, which was a model, with `testing/faults/pairs/trust-copy-refuses-whole-old-image.sh`.

**How it showed.** The only copy that was left was called half made.

**Cause.** It lost `whole` as an image, and then looked like [a half-made copy](trust-copy-takes-old-half-copy.md).

**Fix.** That is [settled as the state is read](way-back-leaves-a-stale-mark.md).

**Tests.** `EvidenceTest.wordIsTakenForCopyThatRelease07LeftWhole`, and the script.
