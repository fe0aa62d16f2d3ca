# A rollout frees nodes whose reboot it has asked for, but not seen

**Found by** a model that tested the fence of rollouts.

**How it shows.** The step's program asks for a reboot and returns, and the rollout stops with "n3 has not restarted". A second rollout with `--slack 0` then takes steps. When n3 went down beside its three nodes, reads ended as `no_majority`.

**Cause.** A rollout that stopped freed its nodes, unless its program timed out. That included a program that failed after it had asked for the reboot.

**Fix.** Once the program has started, only a restart or `--take-over` frees the nodes. A resumed run had the same fault, as it freed every node outside its new step. It now keeps those held, counts them as stopping, and takes them out of turn if no other step has slack.

**Cost.** After a failed step whose nodes never restarted, a recovery or another record's rollout needs `--take-over`. Those nodes take no new seats for 10 minutes, so a cluster with fewer than seven others creates no volume meanwhile. A mended program may reach them before the nodes of an earlier stage.

**What remains.** A held node that crashes and starts again before its reboot is free. Neither it nor the rollout can tell that start from the one that was asked for.

**Tests.** `RolloutTest.aNodeWhoseRestartMayStillComeStaysHeld` and `aResumedRolloutCountsTheNodesOfItsFailedStepAsStopping`, and `StopTurnTest.aResumedRunKeepsTheNodesOfItsEarlierStep`.
