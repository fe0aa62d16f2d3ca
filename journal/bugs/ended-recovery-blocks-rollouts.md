# A `recover` that ended by itself leaves a hold, which stops later rollouts

**Found by** a model that tested the fence of rollouts.

**How it shows.** A node is paused for over 10 s while `recover` runs, which exits with 4. `status` then says that all is well, but each rollout stops with "another recovery has not finished", until it is given `--take-over`.

**Cause.** The node grants the turn once it runs again. `Turn.leave` passes over nodes that were once silent, and a recovery's hold has no end.

**Fix.** A recovery holds every node, so one that most nodes say they do not have is not under way. The next rollout frees the rest, and so does the next recovery from protocol level 4 on. Silent nodes count for nothing.

**Not chosen.** Telling silent nodes of the end too, since a cut loses that message as well.

**Cost.** One more round of questions, which takes 2 s beside a silent node. A recovery that ends cut off from half of the nodes or more still needs `--take-over`, as a killed one does.

**Tests.** `StopTurnTest.aNodeThatMissedTheEndOfARecoveryStopsNoLaterRun` and `silenceDoesNotShowThatARecoveryHasEnded`.
