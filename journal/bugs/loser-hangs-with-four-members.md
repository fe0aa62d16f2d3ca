# The loser's keyed promote got no answer from four members, one of them restarted

**Found by** a model that tested [the members' notes of refusals](agent-refusal-not-kept.md), which had caused it.

**How it showed.** Four members died, and both copies' keyed promotes timed out. One member came back. The winner's retry was granted, and each of the loser's waited out its timeout.

**Cause.** The restarted member took no note of a key that was older than its process. Three for and one against decided nothing, so the driver waited for the dead.

**Fix.** Each node saves a time that none of its notes has passed. After a restart it takes any later key, if its disk is proven. And once a majority has replied, the others get half a second, after which the answer is `forgotten`.

**Not built.** Giving the refusal on the word of three members would always answer, but a retry could then show a later record.

**Cost.** Such a refusal waits for a sync, of which a node makes at most ten a second for this. A key from before that time is still `forgotten` while four other members do not answer.

**Test.** `KeyedRequestsTest.aLoserIsRefusedByFourMembersOfWhichOneWasDownWhenItsKeyWasMade` and `andIsNotKeptWaitingForTheDeadIfThatOneMayHaveLostItsNote`.
