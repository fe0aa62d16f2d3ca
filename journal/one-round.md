# One round of Paxos

## One class has the rules

In 0.6.0 the client's proposer and repair's swaps each had their own copy of the rules of a round. The proposer restarted its round from 16 places, some of them under a method that went on using the old one.
Boots, fewer datagrams and speed work would all have had to change both copies.

`Round` now makes the two requests and says what their replies prove. It has no timer and sends nothing, which `ArchitectureTest` checks, so `RoundTest` can test it by tables.
Each of the proposer's events returns what comes next, and one method acts on that. Resending, admission and the back-off in a duel each have a class.

| lines | 0.6.0 | after the change |
| --- | ---: | ---: |
| `Proposer` | 574 | 438 |
| `QuorumCall` | 557 | 375 |
| `Backlog` | 438 | 274 |
| `Round` | | 267 |
| The package `driver`, with the other changes of that time | 3,370 | 3,636 |

So the files are smaller, and the package is not. The gain is that each rule is written once.

## Led rounds are deleted

Since 0.8.0, [ferried rounds](ferried-rounds.md) give the answers that this section calls lost.

A credential with no copy of a volume gets no ballot. In 0.6.0, when such a caller needed one to finish a dead writer's slot, a member
[led the round](bugs/reader-needs-members-to-meet.md) and the caller carried its signed messages. That was a third proposer: about 500 lines,
three methods open to every credential, and no model. It had caused three bugs of its own
([one](bugs/far-reader-outlives-ticket.md), [two](bugs/hoarded-tickets-hold-off-writer.md), [three](bugs/outsiders-promote-never-answered.md)).

Such a caller keeps two ways past an open slot. It can repeat the highest vote that it sees, and it can ask for a ballot, which makes the members finish the slot among themselves.

| a dead writer's vote is open, and | 0.6.0 | now |
| --- | --- | --- |
| the members reach each other | answered | answered |
| they do not, and the vote can still get a quorum | answered | answered |
| they do not, and the vote has been outbid | answered after 0.5 to 2 s | **`no_majority` until the cut ends or either copy calls** |
| they do not, and a bar vetoes the vote | `no_majority` | the same |

The third row is the loss. It takes a death inside a round, a rival's promise, and a cut between the members that spares the caller.
It costs an answer and never gives a wrong one. The volume's two copies have ballots, so no failover waits for it. A deposed primary is a caller with no copy, so it may learn of its successor later.

Deleting alone would have lost more. An outsider's promote asks for a ballot at once, so it never repeated a vote, and a read gave up repeating after two tries.
Both had relied on the led round. Now a caller whose ballot is not taken for half a second repeats the open vote again.

A caller of 0.6.0 still asks for a led round, with method 121. A new member answers that it does not understand, and changes nothing. The caller goes on asking for its own ballot meanwhile, so the members finish the slot if they can.

## The kept ballot

Clients before 0.6.0 send the attach after their own promote in `Ballot.KEPT`, with no first phase and no look-up of the secondary. Members checked the secondary for them.
Dropping that check alone would let such a client attach a server that does not exist. So members veto every new vote in that ballot, which makes a client of 0.5.0 look the server up and take an ordinary round.
A vote in that ballot that is already on a disk counts like any other. Members also no longer close a vetoed slot for clients of 0.4.0, which hear no veto. Those time out.

## An independent check

A model that wrote none of this read `Round`, `Proposer` and `Reconfiguration` against the invariants, and found no fault. It also wrote the first section, from the commits.
No proposer of 0.6.0 uses the kept ballot, so the searches for its owners were rightly deleted from the models.
Two cases had gone with the tests of led rounds: a reader at a round trip of 4 s, and one behind a vote that a bar vetoes. `NoBallotTest` has them again, and both readers are answered once the cut ends.

## Details as of 0.7.0

Clients and repair use one class for these rules, `Round`. It sends nothing and has no timer. Once a majority has replied, it reports one of these findings after each reply:

| finding | the replies show | a client's proposer then |
| --- | --- | --- |
| `DECIDED` | a quorum of votes in one ballot | applies the value, and answers its callers |
| `FREE` | a quorum of promises with no vote | proposes its own operations |
| `BOUND` | a quorum of promises with a vote | proposes that vote's value |
| `BOUND_TO_VETOED` | a [vetoed](rules-in-full.md#bars) value in every quorum of promises | gives slower members one more round, and then overrides the veto |
| `UNFINISHED` | a vote that may be decided, in reply to a read | asks the members to repeat that vote |
| `OUTBID` | no quorum, and a higher promise | [stands back](../docs/protocol.md#rivals), and starts a new round |
| `OVERTAKEN` | that the slot of its `Accept` is already decided | looks for its receipts, and starts a new round for the operations that have none |
| `NEEDS_WHOLE_STATE` | another proposer's vote, while this proposer has only an outline of the state | starts a new round that fetches the state |
| `OPEN` | none of these | waits for more replies |

A proposer does not count a reply that is over a second old, because the member's disk may have been restored since. It asks again, and doubles that limit each time, up to 8 s.
If a majority answers an `Accept` but the slot is still undecided after half a second, the proposer starts a new round. That time doubles too.
