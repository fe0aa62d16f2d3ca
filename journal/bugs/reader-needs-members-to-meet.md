# A reader can need the members to reach each other

**Found by** a model that read the manual against the brief.

**How it showed.** A writer dies with its value on some members, and no quorum has it under one ballot. While the members cannot reach each other, a reader's credential got `no_majority`.

**Cause.** The slot must be finished before a read can be answered, and that takes a new ballot. A reader may not have one, as it could hold off every failover, so it only asked the members to finish the slot.

**Fix.** A member now leads the round, and the reader carries its messages. The leader signs a ballot, the others sign their promises, and the leader checks them and casts the first vote. The reader then asks the others for that vote, as it could already.
A member leads only in a slot that has a vote, and whose promise has stood for half a second, or 2 s if it is a promote's or an attach's.

**A mistake on the way.** The leader first acknowledged any proven choice. Two readers can share a ballot and bring different promises, so the second would have taken the votes for the first one's value for its own. This was found by reading, before any run.

**Cost.** Three new methods, which every credential may call. Such a read takes over half a second.

**Later fixes.** A [far reader](far-reader-outlives-ticket.md) got no answer, and one that broke the protocol could [hold off a writer](hoarded-tickets-hold-off-writer.md).
Seals also failed during a key rotation: they were signed twice, and the checker made the inner signature with its own active key. A prefix now sets them apart from attestations.

**Left.** The read fails if the leader vetoes the value for a bar. So it does at a round trip of 4 s, where two trips outlast the longest ticket. Each is an expected failure in `LedRoundTest`. A quorum without the voters answers the read already, so only an override of the veto would help.
A proposer overrides once no other quorum has answered. A leader would have to take the reader's word for that, and then any reader could defeat a bar.

**Test.** `SoundCallersTest.readerThatWouldNeedABallotIsAnsweredWithNoWordBetweenNodes`, and `LedRoundTest` for readers that race or lie, and for two keys.

**Since 0.8.0** [ferried rounds](../ferried-rounds.md) answer the callers that this page leaves waiting. `NoBallotTest` shows that.
