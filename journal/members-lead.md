# A member leads

**Status:** the only path since [the switch](switch-to-leaders.md). This page is about the member's side.
[The question](the-question.md) and [the hedge](the-hedge.md) are the caller's, and [the prototype](lead-prototype.md) has the first figures.

## The problem

In 0.8.0 each storage server runs Paxos itself, and members cannot trust it. So a promote and its attach take [about 100 datagrams](full-size-0.8.0.md) at full size.
If a member proposes in the caller's place, the proofs go. But a request that has left its caller can then reach any member, at any time and more than once.

## One driver, and a shortcut inside it

| option | for | against |
| --- | --- | --- |
| A lean leader beside the driver, as in the prototype | Nothing on the usual path that it does not need | Receipts, order, permissions and refusals are written twice. The prototype's copy left out most of them |
| **The driver leads, and tries a round of one phase first** | Each rule is written once, in `Backlog` and `Outcomes` | A timer and about twenty small objects for each request |

The second was built. `Leader` turns a caller's `Ask` into errands of a `Driver`. Before that draws a ballot, it offers its value or its read to a `Shortcut`, which the anchor implements.
The answer is "decided" or "use two phases", and both end in the same code. If the anchor sent nothing, the value is taken back: otherwise its writes would count as proposed, and could no longer be refused for lack of room.

## The rules

- **A try is a write with a request key** that its caller made up, so the rules of [request keys](request-keys.md) already keep it from being applied twice. A stamp under the horizon is judged by the leader's own memory of dropped receipts, and then by the other members'.
- **A try whose epoch is over takes no slot.** No state can overturn its refusal, and its caller takes only one answer. So a deposed primary costs a read.
- **A barred promote's try is `unknown`, and only a question is told `barred`.** No horizon stops a promote. So once a refusal's receipt was dropped and the bar lifted, a late copy would be granted.
- **A request may be spread over slots.** The first design proposed it whole or not at all, which a slot's limit of bytes makes awkward. It is enough that no write is proposed once an earlier one of its request has left with no answer. A promote passes anyway.
- **Any node with a state of the cell leads,** a former member too. It finds the new seats and brings them the move, where a redirect could send the caller to seats that have no state.
- **An outbid leader draws one more ballot,** and further ones only when its caller repeats.
- **A credential is judged three times.** The leader checks what it could do to any volume, and that its server has a copy after the slot's earlier commands. Every first phase, read and new value names its callers, and each member refuses those that it knows to be revoked or expired.
  One member's clock may be wrong, so a caller is turned away only by four refusals. With fewer it makes way for other callers, and sends its request again.
- **Work is bounded:** 8 MiB of requests, or 40 with promotes, and half of that for one caller. The rest is refused at once with a hint.

`testing/model/tries.pml` has the rules on barred tries and on spreading a request, with a planted fault for each. It also found a limit. A promote that was given up heads its caller's next request, but a bar can stop it there. If the bar is then lifted, a late copy can be granted after the next write. Its outcome was `unknown`, so the history stays serializable, but the client's order is not kept. The other way was to hold all that client's writes for as long as the bar lasts.

## The ferry

If a request has waited 250 ms, its leader hands its callers sealed copies of what it sends to members that have been silent as long. Direct sends go on. A member that has answered only by carrier gets its next request that way at once, with the state.

| choice | why |
| --- | --- |
| One hook in `Rpc`, for exchanges that are about a cell | The old ferry ran a second driver on a network of its own, and could carry only one read. The hook also serves receipts, words on bars and the search for a secondary |
| Only two phases are ferried | The anchor's bundles hold other cells, which a caller must not see. It costs two round trips in a cut |
| A first phase from an earlier slot counts only if a holder of a copy brings it | The old rule ignored it. A far promote beside a busy primary is always some slots behind. From others it counts as a read, whose answer waits for the sync |
| A carried reply counts for 10 s from its request | A shorter limit that doubles was tried. A carrier can drive that to its ceiling by delay, so it only wasted an honest caller's first replies |

## What went wrong

- **A quorum's answer does not show that the new seats have a move.** A read counts members that are behind. A caller that was told of the move then reached four seats with the old state, and was stuck. Now a majority must have shown the state or voted after it.
- **A leader sent to itself through the network,** so in a cut between all nodes it lacked its own vote. It now calls its own dispatcher.
- **Restarting a ferried round at each newer state** starved a far reader beside a busy writer: 7.7 s from 10 ms away, against 0.7 s without. Only a reader's ballot needs it.
- **Ballots were ranked by the leader's own round trip,** a millisecond, while its phases took two of its caller's. A promote from 400 ms away took 6.3 s beside a busy primary, and one from 800 ms timed out. With the carrier's time they take 3.6 and 7.2 s.
- **Requests that their callers had replaced** filled a cell's queue, and shut out the one caller that could ferry. Ending each at once would starve a slow link, so they make way only when the queue is full.
- **A remembered shortage refused growth** for 10 s after the members had room again. Only one that is told of during the question counts now.
- **The leader relayed words on bars at every deferral,** 21 requests for one attach. Members that reach each other fetch those themselves, so the leader first asks them again in the same ballot.

- **A caller's pauses fed on themselves** when a quarter of all packets were lost, and `testing/kernel/run` left a put unanswered for 60 s. They follow how long answers have lately taken, which included earlier pauses.
  An answer now counts as 250 ms at most. The longest of 2,000 calls then took 5 to 9 s on three seeds, against 33 s. With 500 ms it took 10 s, and a caller that proposes takes 3 to 5 s.

Apart from the kernel's first run, those times are simulated.

## How it was tested

The stories in `replica`'s package `leader` send requests by hand: late copies, one try to two members, paused leaders, a deaf primary, a leader that loses power before its sync, revoked credentials and carriers that cheat.
Fifteen rules were then taken out of the source, one at a time. The first stories caught nine. Six more were written, and now each of the fifteen fails one.

## On a real kernel

`testing/kernel/run` was run twice in full at 972d3e60, on a busy machine. All seven cuts passed both times, with the one in which no node reaches another. It showed two faults, and neither is mended.

- **The full disk failed once,** with "writes stalled before any was refused". A guess: a put whose question saw room has its try deferred, and then waits for its timeout.
- **Some writes on the large side of a cut took 5 to 7 s,** about 10 of 650 calls in each rack's cut but the first. The run's p99 was 13.5 s, against 4.6 s with proposers, since a cut lasts until those are answered.
  In a third run nearly all of them were to volumes whose promotes had raced in an *earlier* cut. No read or promote was among those listed. Without the wait in the request, a write took 11 s.

The likely cause of the second is from reading only. A stranded promote's leader draws urgent ballots that say how long it has waited, and the members on its side carry that promise into the next slot.
The promote is then refused with no slot, so nothing replaces the promise. The next writer that meets it gives way for the full 5 s. A promise could tell its age, or a leader could draw no urgent ballot until a quorum has answered it.

## What is worse

[Known issues](../docs/known-issues.md#while-the-nodes-cannot-reach-each-other) lists these, and each test keeps the old limit as an expected failure.

| in a cut between nodes | a caller that proposes | through a leader |
| --- | --- | --- |
| The first request | Under 40 ms | 270 to 535 ms |
| A later write, in the caller's round trips | 3 | 5 |
| A promote beside a busy primary, with one member in common | 7, and it starves beyond 1 s | 9, or 13 if the primary changes its leader meanwhile. It starves from 1 s |
| A writer behind a far promote that died | 2.7 s if that was 400 ms away, and at most 5 s | 6.1 s from either distance |
| A swap that only the caller saw decided | The caller carries the state | The cell waits for four old seats, or for a node that knows |

The fourth was 7.1 s. A writer's leader gives way, its caller takes that for a stall and turns to another member, and that one began the wait again. A request now says how long it has waited.
Its test had hidden most of this, since it stopped the clock before the put that was held up had ended.

## Left open

- `FullNodesTest.norIfThreeAreBehind` fails through leaders. The anchor carries the state to members that have no room, where two phases leave them behind until they are needed.
- The simulator's `cell` makes no progress on seed 2326. Five members are suspect and messages are lost, and its leaders repeat a lost one only after most of a second.
- The simulator has no planted bug for the leader's rules yet, and a hot volume has not been timed.
