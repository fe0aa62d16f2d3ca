# An earlier `unbar` undid a bar that had reached every node

**Found by** a model that tested the clients' access.

**How it showed.** `unbar` was saved on one side of a cut. `bar` then reached both sides and exited with 0. When the cut healed, 2 and 5 of 12 servers were unbarred.

**Cause.** The bar got its version from the stale side. The other nodes answered that they held an entry that beats it, and `RosterEditor` counted them as reached all the same.

**Fix.** It merges such entries, and writes the change again. That covers removals and revocations too.

**Cost.** One more round to every node, in that case only.

**Test.** `RosterTest.aBarThatReachesEveryNodeBeatsAnEarlierUnbarThatFewHaveHeardOf`.
