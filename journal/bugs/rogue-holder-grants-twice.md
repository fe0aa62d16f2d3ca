# A server that breaks the protocol can have its own volume's epoch granted twice

**Found by** a model that designed [the servers' credentials](../server-credentials.md#what-a-member-believes). It is open, and a fix is possible with a new protocol.

**How it shows.** A server that holds a copy tells three members that its promote was decided, though nobody voted. The other four grant the same epoch to its peer, and a host then reads either.
It can go on after it has lost its copy, at members that have not heard of that. In 8 of 150 random runs, a volume that was spoiled in such ways could not be deleted. Other volumes are not harmed.

**Cause.** The server drives Paxos itself, and members take its word for what other members said.

**What members cannot tell apart.** The nodes cannot reach each other. Nodes 1 to 3 hear from `s0` that its promote is decided.

| history | what happened before | they believe it | they do not |
| --- | --- | --- | --- |
| A | Nodes 4 to 7 voted for it. Node 4 is the only one of them that still runs | Right | Breaks the promise that a client which reaches a majority commits, as members that are behind can never catch up |
| B | Nobody voted. Nodes 4 to 7 grant the epoch to `s1` | Breaks the promise of one primary for an epoch | Right |

**A fix that was not built.** The two are alike only with today's messages. Members are trusted and share a key, so they could sign each promise and vote, as they now sign a state on request.
A member would then take a value, a decision or a state only with a quorum's signatures. That changes every message of Paxos. The Java clients and agents of 0.5.0 carry no signatures, so their credentials would have to be refused.
A server that holds a copy can destroy that volume's blocks in any case.

**Test.** `RogueCallerTest.holderCannotHaveAnEpochGrantedTwice`, an expected failure.
