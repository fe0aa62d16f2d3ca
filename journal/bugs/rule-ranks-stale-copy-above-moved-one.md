# The manual's rule ranked a stale copy above one that was moved

**Found by** a model that tested [the rule of `last_whole`](highest-claim-is-the-dropped-copy.md).

**How it showed.** An only copy's folder was moved with its marks, and so waited for `trust-copy`. Its `last_whole` was 0, the manual chose a long-dropped copy, and that overwrote the good one.

**Cause.** A copy that was altered or had gone back cleared the number, as it could not vouch for its blocks. But the operator read 0 as the oldest.

**Fix.** It keeps the number. The manual says that this cannot speak for a file that was truncated or put back alone, which no check tells from a moved one.

**Test.** `EvidenceTest.andAnOnlyCopyThatWentBackWithinItsEpoch`, and the script `pairs/rule-ranks-stale-copy-above-moved-one`.
