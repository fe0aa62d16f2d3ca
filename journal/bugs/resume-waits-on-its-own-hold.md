# `rollout --resume` waits for slack that its own hold keeps repair from making

**Found by** a model that tested the fence of rollouts, which caused it. It is open, and no fix was tried.

**How it shows.** Of nine nodes, two are held by a rollout that was killed in a step, and two others die. 421 of 564 cells stayed short, 300 of them at five members. `--resume` stopped for lack of slack, and `status` named no hold. `--take-over` ends it, and so do 10 minutes.

**Cause.** A held node takes no new seat, even in the place of a dead member. A resumed run checks slack before it touches its old hold.

**To try.** Let a held node replace dead members, which costs no cell its slack. Dropping the old hold at the start is unsafe alone, as those nodes may still reboot. By reading, a resumed run that picks another step does that today.

**Test.** `StopTurnTest.aDeadMemberIsReplacedThoughAKilledRolloutHoldsTheOnlySpare`, an expected failure.
