# A moving cell stayed dead for ten minutes after a cut

**Found by** a model that tested swaps.

**How it showed.** The old members could not reach the new ones, and the swap's driver restarted meanwhile. The volume served again 559 s after the cut healed. `status` said that all was well, and `explain` advised a recovery.

**Cause.** The driver's hints were in memory, a newcomer asked only once, and a leaver did nothing until its clean-up.

**Fix.** Leavers and newcomers both try every 5 s, after a start too: see [the hand-over](../handover.md). `status` names the nodes that cannot hand a cell over. `explain` asks the former members, and takes an open offer for a member that waits.

**Cost.** See [the hand-over](../handover.md).

**Test.** `HandoverTest.aMoveEndsSoonAfterTheCutThoughAllWhoKnewOfItRestarted`, for a volume and a shard, and `HalfMoveTest`.
