# `rollout --back` succeeded and left nodes held

**Found by** a model that read the fence of rollouts. A test with real nodes then showed it.

**How it showed.** A run holds a step's nodes, and is killed before it records the step. After `--back` they were still held, which stops other rollouts and recoveries.

**Cause.** The way back went by the record alone.

**Fix.** It first records the nodes that its rollout holds, and so restarts them too. At its end it withdraws any notice.

**Not chosen.** Freeing them with no restart. The hold may be of a record that was deleted, with a reboot pending.

**Cost.** A step that `--back --plan` does not show, for nodes that may be unchanged.

**Test.** `RolloutTest.theWayBackLeavesNothingOfARunThatWasKilledBeforeItRecordedItsStep`.
