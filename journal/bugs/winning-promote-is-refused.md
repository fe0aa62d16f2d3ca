# The promote that caused a takeover was refused

**Found by** a model that tested one cell's consensus.

**How it showed.** A promote reached a minority, and a reader finished its vote and showed the new epoch. The server repeated the promote through another client, and attached a secondary. The first promote was then told that it had changed nothing.

**Cause.** A member that votes for a reader makes no new promise. So it took the second promote's claim, and remembered that as the cause of a vote that it had already cast.

**Fix.** A member remembers a claim only if it knows of no vote in that slot. Four such members prove that the takeover was undecided when the claim was sent.

**Cost.** The first promote ends as `unknown` there. Members of 0.7.0 can still give the wrong word until they are upgraded.

**Tests.** `OwnPromoteTest.aPromoteThatAReaderFinishedIsNotRefusedForTheSakeOfItsRepeat`, and the model `cause.pml`.
