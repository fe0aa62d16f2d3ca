# A `rollout --back` that took no step reopened a finished rollout

**Found by** a model that tested the fixes to restores, rollouts and keys.

**How it showed.** `--back` stopped at another rollout's hold. The next rollout then exited with 2, as one seemed to be under way.

**Cause.** It [recorded the held nodes](back-leaves-unrecorded-hold.md) as a step even if there were none.

**Fix.** It records only a step that has nodes.

**Cost.** None.

**Test.** `RolloutTest.aWayBackThatTookNoStepLeavesTheRecordFinished`.

**Checked** by a model that wrote none of it. On real processes `--back` stops at the hold, and the next rollout now begins its first step.
