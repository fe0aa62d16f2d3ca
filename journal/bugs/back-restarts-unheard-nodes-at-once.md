# `rollout --back` restarted at once all nodes that it could not hear

**Found by** a model that tested credentials and rollouts.

**How it showed.** Only the operator's machine was cut off from the changed racks. `--back` restarted six running nodes of nine in one step, and every cell lost its quorum.

**Cause.** A node that did not answer one survey from one machine was taken for down, and nodes that are down need no check of slack.

**Fix.** Before such a step the nodes that answer try each of its nodes, as they do for `remove --lost`. If one is reached, or too few answer, the rollout stops.

Nodes beyond a cut that nobody on this side can cross still look dead. Going back one node at a time would cover that, but a release that crashed a zone would then take hours to undo.

**Cost.** A few seconds for each 32 nodes that are down.

**Test.** `RolloutSilenceTest.aNodeThatOnlyTheOperatorCannotHearIsNotRestarted`.
`LossCheckTest.runningNodesBeyondAWholeCutAreNotCalledDown` is the expected failure for what is left.

**The expected failure was checked** by a model that wrote none of it. It shows that the check passes nodes beyond a whole cut, but runs no rollout. The check must pass dead nodes, which look the same, so a fix in the rollout would need another test.
