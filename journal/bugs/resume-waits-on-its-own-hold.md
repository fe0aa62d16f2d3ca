# `rollout --resume` waits for slack that its own hold keeps repair from making

**Found by** a model that tested the fence of rollouts, which caused it.

**How it shows.** Of nine nodes, two are held by a rollout that was killed in a step, and two others die. 421 of 564 cells stayed short, 300 of them at five members. `--resume` stopped for lack of slack, and `status` named no hold. `--take-over` ends it, and so do 10 minutes.

**Cause.** A held node took no new seat, even in the place of a dead member. A resumed run checked slack before it touched its old hold.

**Fix.** A held node takes a seat if, by its own view, the cell's next swap replaces dead members and no other. A rollout that stops for lack of slack names the nodes that it still holds.

**Not chosen.** Dropping the old hold at the start, as those nodes may still reboot. Admitting any cell with a dead member, as one swap also moves its draining members, and could put them all on held nodes.

**Cost.** A cell with both a dead and a draining member still waits for a held newcomer, unless it has no slack.

**Tests.** `StopTurnTest.aDeadMemberIsReplacedThoughAKilledRolloutHoldsTheOnlySpare` and `aDeadMemberLetsNoDrainOntoHeldNodes`.
