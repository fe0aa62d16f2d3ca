# A catalog shard whose move is cut takes no writes

**Found by** a model that read its own [fix of moves](../handover.md#limits). It is open, and no fix was tried.

**How it shows.** A shard's move is decided, and its former members cannot reach any new one. Creations in that shard fail until the cut heals, even for a caller that reaches every node. Nothing is lost.

**Cause.** A client carries a volume's state to its new members. A shard is driven only by its own members, so nobody carries its state.

**Test.** `HandoverTest.aCreatorThatReachesEveryNodeIsServedWhileAShardMoves`, an expected failure.
