# A server that breaks the protocol can have its own volume's epoch granted twice

**Found by** a model that designed [the servers' credentials](../server-credentials.md#what-a-member-believes). It is open. Two small fixes failed, and a large one seems possible but was not built.

**How it shows.** A server that holds a copy tells three members that its promote was decided, though nobody voted. The other four grant the same epoch to its peer, and a host then reads either.
It can also carry a made-up state to them, or ignore its peer's votes in the first phase and have the members vote again.
It can go on after it has lost its copy, at members that have not heard of that. In 8 of 150 random runs, a volume that was spoiled in such ways could not be deleted. Other volumes are not harmed.
All of this was seen on simulated nodes only. Such a server can destroy that volume's blocks in any case.

**Cause.** The server drives Paxos itself, and members take its word for what other members said.

## What members cannot tell apart

The nodes cannot reach each other. In each pair of histories, nodes 1 to 3 get the same messages.

First, `s0` tells them that its promote is decided, or carries the state after it.

| history | what happened before | they believe it | they do not |
| --- | --- | --- | --- |
| A | Nodes 4 to 7 voted for it and learned it. Node 4 is the only one of them that still runs | Right | Breaks the promise that a client which reaches a majority commits, as they never get to node 4's slot |
| B | Nobody voted. Nodes 4 to 7 grant the epoch to `s1` | Breaks the promise of one primary for an epoch | Right |

Second, they have not voted. They promise `s0` a high ballot, and it asks them to vote for its promote.

| history | what happened before | they vote | they do not |
| --- | --- | --- | --- |
| A | Nothing. Node 4 promised too, and has no vote | Right | Breaks the promise that a client which reaches a majority commits |
| B | Nodes 4 to 7 voted for `s1`, which was told that it won. Node 4 promised too, and showed that vote | Breaks the promise of one primary for an epoch: the next reader finishes the highest vote | Right |

So no rule that goes by these messages alone keeps both promises. That does not show that no fix is possible: a member could ask for more.

## Fixes that failed

| attempt | outcome |
| --- | --- |
| A member takes a server's decision only if it knows of a vote for it | The first test passes, and the other three fail as before. The server only has to ask for the votes first |
| A member takes no decision and no carried state from a server | Two tests still fail, as a vote in a high ballot does the same harm. And in three cases of `SoundCallersTest` a sound server gets `no_majority` |

## A design that was not built

Members share a key that servers lack, so they can sign what they said, and check each other's word.

1. A member's attestation also names its seat and its promise, and tells its own vote from hearsay. It signs only what it has synced, or a light promise.
2. A member votes for a server's value only with a quorum's signed promises for that ballot, and only for the value that they call for. The takeover has one possible value, and needs none.
3. It takes a decision or a carried state only with a quorum's signed votes in one ballot, or one member's signed state.

This page used to say that clients of 0.5.0 could carry no such signatures. By its code that is wrong: a client that a member doubts fetches the members' attestations and relays them unread, so they could say more.
Whether that is enough for those clients to commit in every case was not tried.

| obstacle | why |
| --- | --- |
| Speed | Without new messages, each write but a takeover takes three more round trips, and a client fetches words at most every 100 ms in a phase |
| Decisions | A client of 0.5.0 sends them one way, so it never hears of a doubt. Members would learn a slot only during the next request, and a member that is behind cannot vote for a takeover |
| The quorum rule | Members would have to repeat the proposer's reasoning on unproven disks, lifted ballots and vetoes, and agree with it in both releases. Where they differ, a sound failover hangs |
| Upgrades | One member of 0.5.0 believes a forged decision and then signs the state. The rule helps only once all seven enforce it, and states forged before then stay |

It changes the path of every failover, and was too large to build and check in the time left.

**Tests.** Four expected failures in `RogueCallerTest`: `holderCannotHaveAnEpochGrantedTwice`, `norByADecisionThatThreeVotedFor`, `norByACarriedState` and `norByIgnoringTheFirstPhase`.
