# A far reader got no answer while members could not reach each other

**Found by** a model that tested the fixes to retries, readers and addresses.

**How it showed.** A dead writer had left an open vote, and the cell's members were cut off from each other. A reader's credential at a round trip of 600 ms got `no_majority`. In the simulated cluster it is answered at 490 ms, and not at 510 ms, even in 30 s.

**Cause.** The reader [carries a round that a member leads](reader-needs-members-to-meet.md). Two round trips pass between the leader's ticket and its vote, and `LedRounds` let a ticket live for 1 s, since older promises may be from a disk that has been restored.

**Fix.** Tickets follow `ReplyLife`, like any proposer's promises. If a quorum's promises come too late, the leader's next ticket in that slot lives twice as long as they took, up to 8 s.
The reader's steps also get longer, and its accept is given as long as the errand took.

**Wrong guesses.** A longer life was first ruled out as more than other proposers allow, but theirs doubles to 8 s too. And with only the longer life, a reader at 900 ms still got no answer in 30 s.

**Cost.** The first round is wasted, so at a round trip of 1.2 s the read takes about 20 s. A reader that breaks the protocol can bring about the 8 s on purpose.

**Left.** At a round trip of 4 s or more there is still no answer.

**Test.** `LedRoundTest.andOneThatIsFarther`.

**Since 0.8.0** [ferried rounds](../ferried-rounds.md) answer the callers that this page leaves waiting. `NoBallotTest` shows that.
