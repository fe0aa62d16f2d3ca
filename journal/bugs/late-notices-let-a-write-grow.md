# A write can grow a volume whose members are all full

**Open.**

**Who found it.** A model that audited the tests' history. Two tests had been given a network that keeps messages in order.

**How it showed.** With random delays and seven full members, a growing write was granted on 3 of 150 simulated seeds.
With seven exhausted members it ended as unknown, where it should be refused as full, on 2 of 30. No confirmed write was lost.
It has not been tried on real processes.

**Cause.** `Responder.tellOf` sends the notice of a shortage as a message of its own. If a quorum's replies arrive before
every notice, the caller asks for votes. A real notice mostly shares a datagram with its reply, but not if the reply is
fragmented or the datagram is full.

**Fix.** None has been tried. The shortage belongs in the reply, which changes the protocol.

**Tests.** `fullMembersRefuseGrowthInAnyOrderOfMessages` and `alsoIfRepliesPassTheirNotices` in `FullNodesTest` are expected failures.
The first fails if 20 of 300 volumes grow, or if one grows twice.
