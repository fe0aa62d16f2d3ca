# A rollout can pass a release that answers wrongly, and two could run at once

**Found by** a model that read the design of [the staged rollout](../staged-rollout.md). The second half is fixed.

**How it showed.** A rollout with another record took a step while the first one's program had yet to stop its nodes. A drain could also move seats to nodes whose stop had been checked already.

**Cause.** The lock was a file beside the cluster file, and nothing in the cluster.

**Fix.** A rollout takes the turn at the nodes of its step, as a recovery does at all nodes. It then looks at all others, and checks the slack again. It stops if another run holds any node, and counts those that did not answer as stopped. A held node takes no new seat. Its restart frees it.

**Not chosen.** One turn for the whole rollout, which its own restarts would wipe out. Refusing drains, which leaves repair's moves and new volumes.

**Cost.** A second check for each step. A cluster with fewer than seven other nodes creates no volume from the start of a step, and not only from the stop. A rollout that is killed in a step keeps seats from its nodes for 10 minutes. It holds up recoveries and other rollouts until it is run again with the same record path, or they are given `--take-over`. Nodes of 0.5.0 hold the turn, but still take seats.

**What remains.** A release whose fault spares the rollout's test operations, and leaves no request unanswered, reaches every node. Some fault passes any finite test.

**Tests.** `StopTurnTest`, and `RolloutTest.aSecondRolloutTakesNoStepBesideOneThatMayYetStopItsNodes`.
