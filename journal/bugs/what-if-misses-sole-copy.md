# `what-if` called it safe to stop a volume's only copy

**Found by** a model that tested whether a stop is safe.

**How it showed.** 42 volumes failed over while the caller could not reach three of seven nodes. After the cut had healed, `what-if` called 9 of their new primaries safe to stop.

**Cause.** One member counts each cell, from its own row. It need not have been in the promote's quorum, and nothing told it afterwards.

**Fix.** Every other member whose row says that the volume would lose all copies now compares rows with the rest (now `CellCount`). It reports the loss unless a later row denies it, or the counting member has it too.
Reporting from each row alone would have let a member that missed an attach refuse the stop for hours.

**Cost.** A question that would take all of some volume's copies costs a round among the members. A node stops comparing once a batch of 128 has shown a true loss, so the number of such volumes may be too low.
A volume that is found this way is also counted as one that fails over.

**Limits, by reading.** Nodes of 0.5.0 do not compare. A counting member that learns the promote between its own pass and the comparison was taken to have counted it, which is [fixed](what-if-believes-lone-vote.md).

**Test.** `ProofTest.aPromoteThatTheCountingMemberMissedLeavesASoleCopy`, and `aMemberThatMissedTheAttachRaisesNoAlarm`.
