# A reader can need the members to reach each other

**Found by** a model that read the manual against the brief.

**This is open.**

**How it shows.** A writer dies with its value on some members, and no quorum has it under one ballot. While the members cannot reach each other, a reader's credential gets `no_majority`. Any call of one of the volume's servers, or with the cluster key, ends that.

**Cause.** The slot must be finished before a read can be answered, and that takes a new ballot. A reader may not have one, so it asks the members to finish the slot.

**Why it stays.** With a ballot, a reader could hold off every failover. A member could lead the round with the reader as its relay, but each promise and vote would then need a proof that the reader cannot forge. That is a new protocol, and was not tried. No failover depends on it.

**Test.** `SoundCallersTest.readerThatWouldNeedABallotIsAnsweredWithNoWordBetweenNodes`, an expected failure.
