# A caller with no copy lost an answer that 0.6.0 gave

**Found by** a model that looked for weakened tests.

**How it showed.** A writer died, its vote was outbid, and the members could not reach each other. A reader or a deposed primary that reached a majority got `no_majority` until the cut ended. Two tests had become expected failures, and three more healed the cut.

**Cause.** [Led rounds were deleted](../one-round.md#led-rounds-are-deleted), and nothing took their place.

**Fix.** [The caller carries the messages](../ferried-rounds.md) of a node's ordinary round. That also answers three callers that 0.6.0 did not: one at a round trip of 4 s, one behind a vetoed vote, and a reader behind a [deferred attach](outsider-stuck-on-deferred-attach.md).

**Cost.** Two more methods are open to every credential.

**Test.** `NoBallotTest` and `SoundCallersTest` keep the cut throughout again, and expect answers. `FerryTest` has a carrier that breaks the protocol.
