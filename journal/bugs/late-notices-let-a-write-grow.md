# A write could grow a volume whose members are all full

**Found by** a model that audited the tests' history. Two tests had been given a network that keeps messages in order.

**How it showed.** With random delays and seven full members, a growing write was granted on 3 of 150 simulated seeds.
With seven exhausted members it ended as unknown, where it should be refused as full, on 2 of 30. No confirmed write was lost.
It has not been tried on real processes.

**Cause.** `Responder.tellOf` sent the notice of a shortage as a message of its own. If a quorum's replies arrive before
every notice, the caller asks for votes. A real notice mostly shares a datagram with its reply, but not if the reply is
fragmented or the datagram is full.

**Fix.** A reply to a caller of level 6 begins with the shortage, in the same message. Each request names its caller's level, so this does not wait for the cluster's. Callers of 0.7.0 get the notice apart, as before.

**Cost.** Three bytes in a full node's replies, and one message fewer.

**Tests.** `FullNodesTest.fullMembersRefuseGrowthInAnyOrderOfMessages` runs 300 seeds with full members and 100 with exhausted ones. `allButGrowthGoesOn` and `aVolumeGrowsOnceItsMembersHaveRoomAgain` have their random delays back.
