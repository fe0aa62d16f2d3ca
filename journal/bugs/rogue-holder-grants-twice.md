# A server that breaks the protocol can have its own volume's epoch granted twice

**Found by** a model that designed [the servers' credentials](../server-credentials.md#what-a-member-believes).

**Open.** Two small fixes failed. A large one is built and modelled, but is not in the product, as it is not fully tested.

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

## A fix that is kept as a patch

`experiments/rounds/signed-words.patch` has the code, its tests and the model `rogue.pml`.
From level 6, a member takes no credential's word for what other members said. Members sign that with a key that servers lack, and the caller relays it. Clients of 0.7.0 already relay such words unread when a member doubts them.

1. A member's word also has its reply to a read, and the value that it has *endorsed* in the ballot that it has promised. It endorses only the first value that it is asked to vote for.
2. A member votes for a server's value only with a quorum's endorsements, and only if their earlier votes allow that value. The takeover has one possible value and needs none. Nor does a vote that some member has cast already.
3. It learns a slot only from a quorum's signed votes, another member's signed state, or a key holder. A server's `Decision` only has the node read the cell.
4. If a holder carries a state that the votes in reach do not prove, the members decide that slot again, one step for each exchange of words. They all draw the same ballot, so they need no leader, and they override any veto.
5. Key holders mark their ballots, and no member endorses a value in such a ballot.

Members count words with the proposer's own `Tally`, so there is still one rule for quorums.

## Wrong guesses

| guess | why it is wrong |
| --- | --- |
| Signed promises are enough, as this page used to say | With one quorum's promises, a server has three members vote for one value and four for another, in the same ballot. A later proposer cannot tell which won |
| A key holder needs no change | A server can take its ballot first at some members, which again gives the ballot two values |
| Endorsements need a disk | A member endorses only in a ballot to which it remembers raising its promise. After a restart it endorses nothing in that ballot, and the proposer draws another |
| A client of 0.7.0 can always prove a decided slot | Not once a voter is gone. It goes on carrying the state and never runs that slot again, hence step 4 |
| The members can simply vote for that value again | One that has had a notice of a bar defers an attach, and such a client's failover then hung for good |

## The patch's cost

A takeover and a read cost what they did. Any other write under a credential takes five round trips for two, and a read by a node afterwards. While the nodes cannot reach each other, the next write takes three more.

One run of each, with `bench/run --cases at-once --small`: 600 promotes at once, on 12 nodes and four cores of a busy machine. The full size was not run.

| | before | after |
| --- | --- | --- |
| seconds until the last answer | 0.50 | 0.79 |
| the nodes' CPU for a promote, µs | 700 | 3,100 |
| a client's CPU for a promote, µs | 417 | 1,500 |
| datagrams for a promote | 29 | 93 |

Most of that is each word going to each member in a message of its own. One message with all the words would save it for new clients.

## What was checked

| check | result with the patch |
| --- | --- |
| The model: three members, one slot, three ballots and true disks | Safe, in 4,513,255 states, and in 1,898,526 beside a key holder. It catches five removed rules |
| The four tests below, and a fifth with two values in one ballot | Pass |
| The package `access` of `node`, `BarTest`, the usual tests of `server`, `sweep callers 60` and `sweep fleet 10` | Pass |
| The other usual tests up to `node`, and the simulator's | Passed before step 4 overrode vetoes |
| A rolling upgrade from 0.7.0, whose agents and clients go on calling at level 6 | Passed at that stage too, with 135,206 operations |
| The slow tests up to `node` | One fails: `NeglectTest.notEvenUntilItIsBack`, in its seventh case, leaves 64 cells with a majority in one rack. It passes without the patch, and the cause was not traced |
| `testing/kernel/run` | Passes |
| The tests of `cli` and `replay`, the soak, the drivers' check, the planted bugs and a storm at full size | Not run |

The patch changes two tests and the simulator's judge, and nobody else has reviewed that. The random holder runs at both levels, and gets no forged state taken at level 6.
The test of a full member cuts the nodes apart sooner, and the judge also counts the votes in signed words.

## What the patch leaves

- Until an upgrade is finished, members believe servers as before. A state that was forged by then stays.
- A client of 0.7.0 that has the cluster file does not mark its ballots, so a dishonest server can still put a second value into one.
- A node reads at most 256 cells at once after their decisions. After a storm, members learn the rest only with the next request.

**Tests.** Four expected failures in `RogueCallerTest`: `holderCannotHaveAnEpochGrantedTwice`, `norByADecisionThatThreeVotedFor`, `norByACarriedState` and `norByIgnoringTheFirstPhase`.
