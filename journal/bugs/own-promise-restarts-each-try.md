# A far writer never got past a dead promise

**Found by** a model that tested the fixes to the proposer and to revocation.

**How it showed.** With a round trip of 750 ms and a timeout of 2 s, 15 writes in a row ended as unknown after one promote had died.

**Cause.** [The earlier fix](dead-promise-blocks-short-timeouts.md) kept the time that a party had waited, but not the round to beat. Each try spent a round trip learning it, left a higher promise, and ran out of time. The next took that promise for a new rival.

**Fix.** Once a rival is waited out, the party's later tries in that slot start above it, and above their own.

At 900 ms a simulated writer still got no answer in five tries of 2 s, and at 750 ms only one. We did not trace that. A write takes three round trips whenever members lag, which those timeouts do not allow.

**Cost.** Eight bytes a route.

**Test.** `RivalsTest.soDoesAFarOneWhoseTimeoutIsUnderFourRoundTrips`.
