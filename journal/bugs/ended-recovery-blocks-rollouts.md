# A `recover` that ended by itself leaves a hold, which stops later rollouts

**Found by** a model that tested the fence of rollouts. It is open, and no fix was tried.

**How it shows.** A node is paused for over 10 s while `recover` runs, which exits with 4. `status` then says that all is well, but each rollout stops with "another recovery has not finished", until it is given `--take-over`.

**Cause.** The node grants the turn once it runs again. `Turn.leave` passes over nodes that were once silent, and a recovery's hold has no end.

**To try.** Tell silent nodes too, and show holds in `status`. A lost message would still leave one.

**Test.** `StopTurnTest.aRecoveryFreesANodeWhoseAnswerItMissed`, an expected failure.
