# A dead promote failed a short write once at each node

**Found by** a model that tested the [fix for starved promotes](writer-starves-promote.md), which had brought the bug.

**How it showed.** Over 10 s after a slow promote had died, a write with a timeout of 1 s failed at all 9 nodes in turn.

**Cause.** A promise has no age, so each party counts the time to give way from when it first meets it. Only a party that had never written to the volume cut that short, however long ago its write was.

**Fix.** A party counts as a busy writer only if it decided something in the 2 s before it met the rival. Any other gives way for at most a third of its timeout.

**Cost.** An occasional writer with a short timeout can outbid a slow promote once. It is then a busy one.

**Test.** `RivalsTest.soDoesOneThatWroteLongBeforeAtItsFirstTry`.
