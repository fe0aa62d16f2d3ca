# A server that broke the protocol could have its own volume's epoch granted twice

**Found by** a model that designed [the servers' credentials](../server-credentials.md#what-a-member-believes).

**How it showed.** A server that held a copy told three members that its promote was decided, though nobody had voted. The other four granted the same epoch to its peer, and a host then read either.
It could also carry a made-up state to them, or ignore its peer's votes in the first phase and have the members vote again.
In 8 of 150 random runs, a volume that was spoiled in such ways could not be deleted. Other volumes were not harmed.
All of this was seen on simulated nodes only. Such a server can destroy that volume's blocks in any case.

**Cause.** The server drives Paxos itself, and members took its word for what other members had said.

**Fix.** From level 6, members sign what they say, and want a quorum of such words before they vote or learn.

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

## The design

One model built a first version, and another read it and changed it.

1. A member *endorses* only the first value that it is asked to vote for in a ballot. It votes once a quorum has, if their earlier votes allow that value.
2. It learns a slot only from a quorum's signed votes, another member's signed state, or a key holder.
3. Members put their word into the reply, and the caller puts the words into its next request. A word names values by their digests, and takes about 130 bytes.
4. For clients of 0.7.0, members [send each other their words](old-callers-relay-too-much.md). Such clients already fetch and relay signed states unread when a member doubts them, so in a cut the word rides on those.
5. If a holder carries a state that the votes in reach do not prove, the members decide that slot again, one step for each exchange of words. They all draw the same ballot, so they need no leader, and they override any veto.
6. A node that is told of a slot without proof reads the cell itself, 256 cells at a time. So does one that finds itself behind, which a carried state used to mend.

Members count words with the proposer's own `Tally`, so there is still one rule for quorums. That rule voids what a seat said before it rejoined, so a word that a server has kept is worth nothing after a snapshot has undone it.

## Wrong guesses

| guess | why it is wrong |
| --- | --- |
| Signed promises are enough | With one quorum's promises, a server has three members vote for one value and four for another, in the same ballot. A later proposer cannot tell which won |
| A key holder needs no change | A server can take its ballot first at some members, which again gives the ballot two values |
| Key holders can mark their ballots | Those of 0.7.0 do not. And the mark left a ferried ballot 30 random bits. Members now remember for which kind of caller they raised a promise, and outbid a key holder if they are unsure |
| Endorsements need a disk | A member endorses only in a ballot to which it remembers raising its promise. After a restart it endorses nothing in that ballot, and the proposer draws another |
| A client of 0.7.0 can always prove a decided slot | Not once a voter is gone. It goes on carrying the state and never runs that slot again, hence step 5 |
| The members can simply vote for that value again | One that has had a notice of a bar defers an attach, and such a client's failover then hung for good |
| Members may keep relayed words for as long as they like | A proposer counts a reply for a second, so they now do too |
| Only members at level 6 need to sign | The news of the level can reach some members and not others. All sign, and a word says whether its member wants proofs |
| The rolling upgrade tests old callers with credentials | Its callers have the cluster file. `.ci/upgrade agents` now runs the kernel's faults with agents of 0.7.0 |

## Cost

A read and the secondary's promote take the round trips that they did. Any other write under a credential takes three for two.
The benchmark's storage servers have credentials, in `waves` too.

One run of each, with `bench/run --cases at-once -- --trim --nodes 12 --volumes 200000 --seed 7`: 6,000 promotes at once, on four cores of a busy machine. Every operation was answered.

| | before | after |
| --- | --- | --- |
| seconds until the last answer | 0.92 | 1.59 |
| the nodes' CPU for a promote, µs | 302 | 628 |
| a client's CPU for a promote, µs | 265 | 393 |
| datagrams for a promote | 15.9 | 23.8 |

The same command with `--cases waves` answered everything too, in one run each. With 250,000 volumes, four cores have the share of the full storm that they would have among 32. [The full size](../cost-of-the-fixes.md) was run later.

| promotes | their p99 in ms, before | after | the attaches' p99, before | after |
| --- | --- | --- | --- | --- |
| 7,500, at a machine load of over 100 | 1,200 | 1,391 | 2,281 | 4,788 |
| 12,000 | 1,005 | 2,854 | 1,270 | 7,233 |

Only the first of those rows has the native HMAC. The noise hid what that gains: 7,500 promotes at once then took 751 µs of the nodes' CPU each, for 312.

The first version sent each word to each member in a message of its own. With 600 promotes, that took 4.4 times the nodes' CPU, and 93 datagrams for 29.

A far caller needs its turn for longer. In simulation, beside a writer that never rests, each promote and attach was granted at round trips of up to 400 ms, within 8 round trips for 6 before.
A cas was answered at 200 ms. Further off it can end as unknown or time out. This is how many of ten were answered:

| round trip, ms | at level 5 | at level 6 |
| --- | --- | --- |
| 300 | 6 | 10 |
| 400 | 7 | 6 |
| 480 | 10 | 4 |

## A move that is half voted

A model that tested the fix cut the nodes from each other during a drain. Sound agents that reached a newcomer and three staying members then [got no answer](move-unprovable-to-new-quorum.md), as only a quorum of the old seats could prove the move.
Those four cannot tell a decided move from one that only they voted for, as in the first table above.

| rule | outcome |
| --- | --- |
| A member that knows of a vote for a move takes a holder's carried state after half a second | It reopened this bug: `RogueCallerTest.norByAMoveThatRepairLeftOpen`. And a quorum with no voter in it still hung |
| The new seats decide among themselves | Unsafe. One seat's move leaves eight nodes, so an old and a new quorum need share no member |
| The caller fetches a signed state from all members whenever it learns a moved one | Seven more states for each first read of a repaired cell. Not built |
| The caller keeps the words that decided the move | They prove nothing to a member that lacks the state before it. Not built |
| **Members sign the moved states that they send, and the caller keeps the signature** | Chosen |

A sound caller has a moved state from one of two sources, and a dishonest one has neither. If a member sent it, the caller now has that member's signature. If it counted the votes itself, it announces the decision and reads the state back, signed.
Only if all members miss that decision does it go on with no signature. A later state needs none, since every quorum of the new seats has one of its voters.

It costs a member one HMAC for each whole state of a moved cell that it sends to a credential. A caller that finishes a move takes one more round trip. A caller of 0.7.0 keeps no signature, and waits.

## What is left

The tester of the move found that members which are behind on a large volume were slow to catch up over a lossy link. A caller now keeps the newest signed state that it has fetched, and repeats that in place of a carried one. Callers of 0.7.0 do not.

- Until an upgrade is finished, members believe servers as before. A state that was forged by then stays.
- A holder can still propose whatever either copy might, and hold off failovers with high ballots.
- The models have true disks. `rogue.pml` lets members take each action of step 5 at any time, so it shows that step safe, but not that it ends.

**Tests.** `RogueCallerTest` has the four stories that first showed it, and a random holder. `ForgedProofTest` misuses words, and `ProvenWritesTest` and `SoundCallersTest` show that sound callers are answered.
`testing/model/rogue.pml` is safe, and catches seven removed rules. With three ballots beside a key holder it was run once, and was safe in 25,989,753 states.
`provenmove.pml` is safe. It catches the rule that believed a move, and each of the two ways to have a moved state with no signature.
A third of the simulator's agents now pose as callers of 0.7.0, and its judge also counts the votes in relayed words.
