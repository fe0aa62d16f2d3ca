# A far reader gets no answer while members cannot reach each other

**Found by** a model that tested the fixes to retries, readers and addresses.

**How it showed.** A dead writer had left an open vote, and the cell's members were cut off from each other. A reader's credential at a round trip of 600 ms got `no_majority`. In the simulated cluster it is answered at 490 ms, and not at 510 ms, even in 30 s.

**Cause.** The reader [carries a round that a member leads](reader-needs-members-to-meet.md). Two round trips pass between the leader's ticket and its vote, and `LedRounds` lets a ticket live for 1 s, since older promises may be from a disk that has been restored.

**No fix was tried.** A longer life would only move the limit, and would count older promises than any other proposer does.

**Test.** `LedRoundTest.andOneAt510Ms` is an expected failure. The test before it reads at 490 ms.
