# `rollout --back` restarted running nodes with no check of slack

**Found by** a model that read the rollout for steps with no check.

**How it showed.** The program was run for two machines that were down. It started one, and failed at the other. The rollout then ran it for each alone, and so stopped the one that was voting again.

**Cause.** The halves of a failed step relied on the look that was taken before it.

**Fix.** Each try looks again. What runs by then waits for an ordinary step.

**Cost.** One survey for each try.

**Test.** `RolloutTest.aMachineThatAFailedTryStartedGetsNoSecondWithoutSlack`.
