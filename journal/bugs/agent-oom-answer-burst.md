# A burst of large answers ran the agent out of memory

**Found by** a model that tested the fixes to the agent's connections.

**How it showed.** The agent had its full load waiting in a cut, on 4,000 HTTP/2 connections, with 1,536 reads of 49 KB each. When the cut ended it ran out of heap, within eight rounds.

**Cause.** An encoded answer went to the back of the server thread's queue, behind the encoding of all the others. So 75 MB existed before any of it was counted or sent. [More connections](agent-connections.md) had taken the room that used to hide this.

**Fix.** An answer that is made on the server's thread is counted and written at once.

**Cost.** None.

**Test.** `IntakeTest.eachAnswerOfABurstLeavesBeforeTheNextIsMade`.
