# One dead node on a live machine blocked `rollout --back`

**Found by** a model that tested the operator's tools.

**How it showed.** A machine had one running node and one with a dead disk. Each `--back` restarted that machine, waited for the dead node and stopped, so the other machines kept the bad release.

**Cause.** Only a machine whose nodes were all silent could be passed over.

**Fix.** A step waits only for the nodes that answered before it. The others are waited for once, after the last step, and named if they stay away.

**Cost.** None.

**Test.** `RolloutSilenceTest.aDeadNodeOnALiveMachineHoldsUpNoOtherMachine`.
