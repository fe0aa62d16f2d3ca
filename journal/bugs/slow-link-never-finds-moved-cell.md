# Behind a slow link, a client never found a moved cell

**Found by** a model that tested the fixes to retries and the proposer. 0.5.0 has it too.

**How it showed.** A cell's members were all drained and stopped. An agent 500 ms away then got no answer to 6 of 6 promotes, though the catalog was in reach.

**Cause.** Each look-up of a lost cell had 450 ms, and a later reply was dropped.

**Fix.** One look-up at a time for each cell lasts 10 s. The short ones go on beside it, so a stuck one delays nothing. The script's promote now takes 1.8 s.

**Cost.** One more open look-up for each lost cell while the catalog is silent.

**Test.** `DiscoveryTest.aClientBehindASlowLinkFindsACellWhoseOldMembersAreGone`.
