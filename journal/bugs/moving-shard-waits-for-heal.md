# A catalog shard whose move was cut took no writes

**Found by** a model that read its own [fix of moves](../handover.md).

**How it showed.** A shard's move is decided, and its former members cannot reach any new one. Creations in that shard failed until the cut healed, even for a caller that reached every node. Nothing was lost.

**Cause.** A client carries a volume's state to its new members. A shard is driven only by its own members, so nobody carried its state.

**Fix.** A caller that hears from a member that it has no majority, or is sent back and forth between members, reads the shard itself, which carries the state over (`ShardCarrier`). It also asks three random nodes to do so, since a client with no roster cannot.
Such a client is not served if it alone reaches both sides. Nodes of 0.5.0 ignore the request.

**What did not work.** The first version acted only on "no majority". On real nodes in two zones the new members had not heard of the move, and just pointed back to the former ones.

**Cost.** The first call waits about 2 s. While a shard that has ever moved has no quorum, each party that wants it or is asked to help tries to read it every 2 s.

**Tests.** `HandoverTest.aCreatorThatReachesEveryNodeIsServedWhileAShardMoves`, `alsoIfTheNewMembersCannotHearOfTheMove` and `soIsAClientThatHasNoRoster`.
