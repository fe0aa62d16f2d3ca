# Over slow links, rebooted members never voted for an attach

**Found by** a model that tested the fixes to bars, as a lead. Another showed it in simulation.

**How it showed.** At round trips of 400 ms and of 1 s, an attach timed out after its members had rebooted, though they were vouched for.

**Cause.** A member's check of rosters, and a caller's relay of them, gave up on each answer after 300 ms, in every try.

**Fix.** A check's later tries wait 600 ms, as gossip does. A caller doubles its wait with each relay for one slot, up to 2.4 s. Over slower links it waits for two of the round trips that it has measured. More doublings would have made a caller beside a dead member wait as long.

**Limit.** Past 600 ms nodes cannot pull rosters from each other, so each such attach needs the relay. It takes three round trips, so the caller needs a long timeout.

**Cost.** A repeated try takes longer while nodes are dead.

**Tests.** In `MissedBarTest`: `rebootedMembersGrantAnAttachOverSlowLinks`, `alsoOverLinksThatTakeSeconds` and `aRebootedMemberComparesRostersOverASlowLink`.
