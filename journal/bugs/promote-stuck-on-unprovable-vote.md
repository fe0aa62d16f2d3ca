# A promote stuck in its second phase

**Found by** a model that tested consensus.

**How it showed.** A promote under a credential took up a value that a server may not propose itself. Its only voter then died. Each promote ran out its 10 s, with six members in reach.

**Cause.** Nobody could prove the vote to the others, and a phase had no end but a quorum, a rival or a veto.

**Fix.** An accept that a majority answers without deciding it starts a new round after half a second. So does one that members have no room for. The time doubles with each such round, up to 8 s, so that a slow disk still finishes.

**Cost.** None.

**Test.** `SoundCallersTest.copyFailsOverThoughTheOnlyVoterForAChangeOfSeatsDiesOnceItHasPromised`. No test shows the case of room.
