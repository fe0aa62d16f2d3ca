# `rollout --resume` restarted a cell's fourth member

**Found by** a model that tested the operator's tools.

**How it showed.** The operator's machine could not hear one changed node, and three others died. `--resume` restarted the running one, and the cells lost their quorum.

**Cause.** [The same guess](back-restarts-unheard-nodes-at-once.md) as on the way back.

**Fix.** The same check.

**Cost.** As there.

**Test.** `RolloutSilenceTest.aNodeThatOnlyTheOperatorCannotHearIsNotRestarted`.
`LossCheckTest.runningNodesBeyondAWholeCutAreNotCalledDown` is the expected failure for what is left.

**The expected failure was checked** by a model that wrote none of it. It shows only the shared check, and runs no `--resume`.
