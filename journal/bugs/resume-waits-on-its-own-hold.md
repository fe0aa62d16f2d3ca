# `rollout --resume` waits for slack that its own hold keeps repair from making

**Found by** a model that tested the fence of rollouts, which caused it.

**How it shows.** Of nine nodes, two are held by a rollout that was killed in a step, and two others die. 421 of 564 cells stayed short, 300 of them at five members. `--resume` stopped for lack of slack, and `status` named no hold. `--take-over` ends it, and so do 10 minutes with no run.

**Cause.** A held node takes no new seat, even in the place of a dead member. A resumed run keeps its old hold.

**What helps.** A resumed run takes its held nodes out of turn if they have slack, and otherwise names them when it stops.

**Failed fix.** A held node took a seat if the cell's next swap replaced only dead members. But such a member may return, and the step then [stopped cells' majorities](held-nodes-gather-a-majority.md). We took it out.

**Not chosen.** Dropping the old hold at the start, as those nodes may still reboot. Admitting a seat while the cell keeps its slack without all held nodes would be safe, but a node knows only its own hold.

**Test.** `StopTurnTest.aDeadMemberIsReplacedThoughAKilledRolloutHoldsTheOnlySpare` is an expected failure.
