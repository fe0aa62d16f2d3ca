# A short pause put cells' majorities on the nodes that a rollout then stopped

**Found by** a model that tested the fix of [a rollout's wait for its own hold](resume-waits-on-its-own-hold.md), which caused it. No release had it.

**How it showed.** A step held five of ten nodes, two of each cell. While its program prepared, two other nodes paused for 8 s and returned. Once the five had stopped, 21 and 32 of 40 promotes ended as `no_majority`.

**Cause.** That fix let a held node take a dead member's seat, as we guessed that this costs the cell nothing. But "dead" is 2 s of silence. The members would have voted again, and the step's check of slack was over.

**Fix.** The exception is gone: a held node takes no new seat.

**Cost.** The earlier bug is open again.

**Test.** `StopTurnTest.aMemberThatIsBrieflySilentLosesNoSeatToANodeThatIsAboutToStop`.
