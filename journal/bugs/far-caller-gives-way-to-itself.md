# A far promote or attach could still lose to near writers

**Found by** a model that gave the simulator far callers and standing writers, to test [the first fix](writer-starves-promote.md). About 1 seed in 120 failed.

**How it showed.** In simulation, an attach from 145 ms away took 63 round trips, and a promote from 167 ms away took 11. It was not staged on real processes.

**Causes.**

- A first ballot cannot say how slow its proposer is, so writers give way to it for only 20 ms. If the members answered from different slots, the proposer kept that ballot while it carried them the state. By then the writers had moved on again, and so on.
- A keyed attach that finds its key beyond the horizon asks the members, and begins anew. The new proposer met the promise of the old one, took it for a rival's, and gave way until the writers had pushed the key out again.

**Fix.** A proposer draws a new ballot once the cell has gone past a state that it carried. And a party's next urgent ballot is just above the one that it left open.

**Not chosen.** Raising that ballot by a whole lead is simpler. But a primary that kept attaching could then climb faster than a far promote, and hold off its own failover.

**What is left.** A caller with only an outline waits up to 200 ms for silent members before it fetches the state. The test allows for that.

**Cost.** 8 bytes for each volume that a client knows. Nothing changes for a cell with one caller.

**Test.** `SimulatorTest.aFarCallerGetsPastWritersThatNeverRest`.
