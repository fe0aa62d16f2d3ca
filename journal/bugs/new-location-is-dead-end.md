# A moving cell's new location was a dead end

**Found by** a model that tested swaps.

**How it showed.** While a cell's former members could not reach the new ones, a client with the old location could promote, and one that asked the catalog could not.

**Cause.** The newcomers showed the state before the move. The client counted that state's seats, but asked only the nodes of the later location.

**Fix.** If a majority has answered and the state is still behind the location, the client asks that state's members too. Leavers now publish a move only after the hand-over, which spares clients of 0.5.0 most of this.

**Cost.** None that was seen.

**Test.** `HandoverTest.aClientThatHasOnlyTheNewLocationCommits`.
