# Bars that hold

[The first design](switchover-and-bars.md) promoted each volume's other copy, and left the roster's mark to clients, "where being late is harmless".
That guess was wrong. A barred server became primary in four ways:

| Way | Cause |
| --- | --- |
| An attach that was paused across the bar | Its client had looked the server up before |
| A volume with no other copy | It was left as it was |
| Four members granted an attach, three went down and the fourth was wiped | The search took the wiped node's empty answer for that of its seat, and called the list complete |
| `restore` | A backup had no bars |

## Stopping what is under way

No cell names the server yet, so no write to a cell can fence such an attach. Only members can.

| Option | Trouble |
| --- | --- |
| The client looks again before its accept | It can be paused after any look |
| Members refuse in the first phase | The promises can be older than the bar, and the kept ballot has no first phase |
| Members vote if another member attests that it has | One node that missed the bar lets the value in |
| A flag on accepts that only finish another's value | The same, in a cell with silent members. It also needs a new form of accept |
| **Members veto the value, unless they have voted for it themselves** | Chosen at first. It [blocked cells](#a-veto-that-blocked-a-cell) |

The first design feared two things of this. One was the roster on a promote's path: it is a set of hashes in memory, and usually empty.
The other was a cell blocked by a value that has some votes and can get no more. But any quorum of promises will do in Paxos, so the proposer leaves out the
members that have voted for it, and closes the slot with a refusal. If four have voted for it, they vote again and decide it.

That left a gap. If one to three members had voted for it, and with the silent ones they made four, nobody could tell whether it was decided, and the cell waited.
`bar` succeeded once each cell had at most three members without the mark. Members also refuse a new cell's first state that names it, and `bar` defeats the claim of any that was installed before.
A removed server is vetoed too, since removal clears the bar.

The simulator has members disagree about bars in 15% of its runs of one cell.

## A veto that blocked a cell

If the silent member was wiped, that wait had no end but `unbar`. We knew of it from a test, and guessed that it was rare, as it seemed to need a wipe between a grant and its announcement.
That was wrong. A soak of 37bdfb9 with seed 7007 met it in two minutes: two members had just been wiped, and the primary sent a promote while its `bar` was spreading.
The volume answered nothing for the remaining 3 minutes, its cell was not repaired, and `status` said that every cell could commit.
Seed 8101 met it with a promote that had been refused 9 s before the bar, and a disk that was rolled back.

Take members A to G, of which only A, E, F and G answer, and A alone shows a vote for an attach of the server. There are two histories:

1. A to D decided the attach, and its caller was told so. Then the server was barred.
2. A missed the bar, and cast its vote afterwards.

The cell must answer, and the first history forbids any value but the attach. So either the second history never follows a successful bar, or something has to tell the two apart.

| Option | Trouble |
| --- | --- |
| A second mark, written after success, which says that votes for the server may be ignored. We had planned this | It breaks consensus. After `unbar`, B to D can complete A's vote, while a proposer that heard the old mark from E decides something else |
| A second mark, after which members veto even a value that may be decided | The second history still blocks, and so does a `bar` that dies between its marks |
| Members refuse in the first phase, and never in the second | The kept ballot has no first phase, and clients of 0.4.0 do not say there what they want |
| An attach needs more than four votes, or else a second round | A dead rack costs each attach of its wave a round, and clients of 0.4.0 take four votes for a decision |
| Decide the attach and, with the same votes, a promote in the next slot that undoes it | The attach is still granted and can be read. A member would hold votes in two slots |
| **Finish any value that may be decided, and let `bar` succeed only once no such vote exists or can be cast** | Chosen |

We reasoned about the first five, and built none of them.

**The override.** A proposer that finds no quorum around a vetoed value waits 100 ms for slower members. It then sends the value with one more command, which changes nothing and leaves no receipt.
Members veto no value that ends so. Both forms give the same state, so it does not matter which is decided. The mark is in the value and not in the message, so 0.4.0 reads it and passes it on.
No message or stored form of a cell changed, and a promote that meets no veto does the same work as before. The rule that let a member vote again for its own value is gone.

Reading the proposer showed two more ways to block. It remembered one vetoed value, so with two it could go from one to the other for ever. It now keeps all of the slot's.
And a client of 0.4.0 hears no veto, and repeats its accept. A member that vetoes now closes the slot itself if nobody else has within 100 ms, and tells a caller that is behind of the newer state before it considers a veto.

**When `bar` succeeds.** One vote is now enough to force a value, so a quorum of marks no longer is. The search of a bar requires three things:

- No member of any cell lacks the mark. That was [too little](#a-member-that-came-later).
- A cell that lacks a member, or has a rebooted one, gets a slot decided. A paused proposer may have seen a vote that was lost since.
- So does a cell with an open vote in a drawn ballot, which may have replaced the vote that such a proposer saw.

**The price.** `bar` exits with 4 while a node is silent, where it used to succeed. It hands the volumes over all the same, and the members that have the mark veto.
We chose an honest "unknown" for an operator over a volume that cannot fail over.

**Checks.** `BarTest` has each of these cases, and `BarRaceTest` runs a real `bar` among half-done writes, wipes and cuts. With members that ignore the override, a volume goes unanswered in 17 of its 30 seeds.
With the old rule for success, a volume names the server after a successful bar in 13. The cell simulator used to lift all bars before its test of progress, which is why it never saw the fault. It now leaves them.
Seeds 1 to 36,000 pass, with 3,469 overrides, and so do 1,000 seeds of `BarRaceTest`.
`bar.pml` checks the rule for success. Its search for the replaced vote needs 5 members and 4 ballots, and did not end in 30 s, so only `BarTest` shows that the third condition is needed.

On 8 real nodes we stopped three members, had the primary promote through a fourth, wiped that one, started all and ran `bar`. With 9489b37 it exited with 4, and the volume answered no read.
Now it exits with 1, and clients of 0.5.0 and 0.4.0 read the stand-in's record. A 4-minute soak with seed 7007 passed, on 45,357 calls.

## A member that came later

A node without the mark could become a member after the success, vote for an attach of the server, and have the override force that through. We knew it from reading, and stated it as a limit.
`BarTest` then showed the grant with all seven members up: one had a disk from before the bar, and three more had rebooted out of touch, so no quorum could leave it out.

**An old disk.** A node now votes for no attach until it has been level with three other rosters since its start, which is the standing vouch's rule. Promotes and takeovers need no such rule, as no record names the server after a success.
A creation needs a quorum of installs, which one old disk is not.

| What such a node answers | Trouble |
| --- | --- |
| A veto | After a power cut, sound attaches would be refused as `barred`, and a keyed one for good |
| Nothing, or "busy" | A promote that must first finish an open attach would wait for gossip |
| **A deferral: the proposer gets around it or overrides it as for a veto, but proposes its own attach again** | Chosen |

A proposer whose promote waits behind its own deferred attach ends that attach as unknown. A client of 0.4.0 drops the deferral and repeats its accept.
At first a restart with the mark was no exception, since the run before it may have begun on an old disk. A soak then killed and restarted 7 of 9 nodes that could not reach each other, and 210 attaches went unanswered.
So a node now stores the incarnation in which it reached its three peers, and does not defer while the mark proves that incarnation. A start without the mark removes the row, as a vouch would prove it again.
The standing vouch still waits at every start: `off` may succeed without two nodes, so a true disk can lack it.

Gossip pulled at once only until it was level with one peer, and then waited for the news to let up, which after a power cut it does not. It now hurries until it has the three.
We simulated 240 nodes that boot at random within 20 s, and timed each from its start, or from the 12th second if that was later. The median wait fell from 0.65 to 0.35 s, and the longest from 4.7 to 3.0 s (one seed).

**A node that was silent, and gets a seat.**

| Option | Trouble |
| --- | --- |
| The offer of a seat carries a sum of the driver's bars | The seat can be granted before the bar, and the swap or creation decided after its success |
| A new member compares rosters with its cell before its first attach | A round among the members in each attach of a wave, and a state for each seat |
| `bar` also marks the silent nodes, and members veto a seat for one until it clears its mark | A veto on repair's path, and a race between clearing and the next bar. Three silent nodes could still pass for an old disk's three peers, so it would excuse only two |
| **`bar` succeeds only once every node that is not removed has the mark** | Chosen |

We reasoned about the first three, and built none. The price is high in a large cluster, where some node is nearly always dead: `bar` exits with 4 until that one is back or removed, as `credential revoke` does. A [fifth option](bugs/silent-node-blocks-bar.md) has since lowered it.
The caller's roster may lack a new node, so a node that knows of other nodes than the caller also keeps the bar from succeeding.

On 8 real nodes `bar` exited with 4 while a node was stopped, and with 0 once it was back or removed. We then restarted all, one on a folder from before the bar. Clients of 0.5.0 and 0.4.0 attached other servers at once, and were refused the barred one.

**What it rests on.** Four nodes that all go back to disks from before the bar can be each other's three peers. A removed node is taken to be off, or to know of its removal.
A new node is missed if it has compared rosters before the bar, and no other node has heard of it by the end of the search.

**A second reading of the override** found no way to break consensus. It carries the highest vote of all promises, any other value comes from a quorum of its own, and a ballot sends one value. No caller's command can look like the mark, as only swaps and takeovers end a value without an id.

## Saying that it is barred

The refusal of an attach was `no_such_server` for both causes, as neither a veto nor the look-up tells them apart, and clients of 0.4.0 drop a look-up's reply that has a new field.
After such a refusal the client now asks one member for the server's standing, as the agent's readiness does. A granted attach pays nothing for it.

## The only copy

A veto does not reach `check`, or a promote that is answered as a repeat, because those are reads. A flag in members' replies would, but clients of 0.4.0 drop a reply that has one.
So the record itself changes: the server attaches the stand-in `barred:NAME`, which then promotes. Both are actions that every release can read, and `unbar` does the same in reverse.

## The attach in a wave

It cost a round trip and two requests to look its secondary up. Members now veto an unknown secondary too, but only in the kept ballot, which never has to
carry another's value. So that attach asks nobody first. After a veto it does the look-up and tries again, which lets a server pass that gossip has not brought yet.
A keyed attach still looks first, as its refusal would bind its later tries.

## Complete lists

A member now judges each of its cells by the rule for a quorum, with the silent nodes left out and each other seat at its standing in the roster. The catalog's
members do the same for locations, which finds a cell that has no running member.

That judgment goes by the member's own roster and rows, and both can be out of date. Each gave a fault.

### A wipe that the others had not heard of

A node with a new disk or boot first stayed silent for 5 s, so that the others would know of it. We knew that this rested on gossip's speed, and accepted it. That was wrong.
With the three members that were behind cut off one way for longer, the list was complete without the volume, `bar` succeeded, and the barred server stayed primary.

| Option | Trouble |
| --- | --- |
| A longer silence | A cut can outlast any |
| Answers carry a digest of the roster, and must agree | Any restart among 2,800 nodes spoils a search |
| The search carries every node's incarnation | By estimate 25 kB to each of 2,800 nodes, and a round before it |
| Answers carry all that they assumed | By estimate 3 kB from each, in every search |
| **The same, but only for cells that lack a member** | Chosen |

Seven answers are a quorum whichever three disks are lost or old, so a whole cell assumes nothing, and a healthy cluster's answers grow by about 12 bytes.
Each answer also says what its node's own seats are worth, by its disk. The asker counts a node as silent if that does not bear out what others assumed, and searches again. The timer is gone.

Two more faults of this kind came out of reading, and tests confirmed both. Nodes that the asker did not know of were neither asked nor counted as silent, so the search now carries a sum of the
ids that it goes to. And a former member's empty answer counted for the seat that it had given up, so forwarding pointers are judged too.

The search has a new method, as 0.4.0 reads no added field. A node of 0.4.0 is asked in the old form, and counts only while every node answers. A client of 0.4.0 confirms nothing, so it is told
that a search is incomplete whenever something was assumed.

### A pointer that was dropped too soon

Judging pointers helps only while they exist. One was dropped after 10 minutes, once four current members and the catalog had its state. The other three could still be a generation behind, if only their links to the rest of the cell were cut.
They then counted the former member as their fourth, and it confirmed its incarnation. With the four silent, the catalog raised the doubt. With one of them wiped, nobody did.
We saw this by reading, and `CoverageTest` showed it: the list was complete without the volume, and `bar` succeeded.

| Option | Trouble |
| --- | --- |
| Keep pointers longer | A cut can outlast any time |
| The asker confirms each assumed seat, and not only its incarnation | An entry for each cell that lacks a member, thousands for one silent node |
| The catalog doubts a location with a wiped node | A location names no incarnations |
| **Drop a pointer only once all seven members have its state** | Chosen |

Take the newest row that an answering node has. If its generation has ended, a quorum of its seats includes a node that took part in ending it. That node shows its vote or a later state, or it has dropped its pointer.
In the last case all seven members of a later generation have a later row, and any one of them that answers with its disk shows it. The price is that a pointer stays while a member is down and not yet replaced. It costs no message more in each try.

That still missed a cell of which no answering node has a row. [Listing](listing.md#a-cell-that-no-node-shows) has the cure.

### A row that no volume uses

In a soak no list was complete for the last 440 s, and all 9 bars ended as unknown, though the cluster was whole 12 times. One row is enough for that: its cell lost a race, was deleted or went on
without this member, and four of the seats that it names have been wiped since. Tests show that for each of the three. A second soak logged the row: a deleted cell whose name was in use again. Deleted rows are now passed over, as they can decide nothing.

| Option | Trouble |
| --- | --- |
| Drop such rows sooner | A recovery may need them, and every list would still wait for the drop |
| Skip the rows that repair has set aside | Only a cell's first driver looks it up, after 20 s, and not while repair is stopped |
| Count the node that has the row as silent | Four nodes can have it |
| **The node names the volume, and the asker reads it** | Chosen |

A read needs no member's word. If it is answered, or the volume is gone, the row does not matter. `bar` also requires that at most three of the cell's present members missed the bar.
The first read that fails ends the others. A node with over 1,000 such volumes names none, and the list is incomplete.

Rows of lost races had one more cost. After 20 creations of one name, the census counted 19 cells too many until the scrub came by, as only a cell that lacks members is looked up.
The loser could delete its cell. But a rebuilt shard takes a deleted cell of the same epoch for the end of the volume, and would bury the winner.
So the loser only tells its members, and they ask the catalog. A creator that dies still leaves its cell to the scrub.

## Revocation

A token had no generation, so `credential revoke` could not end it. A time of issue would need no node, but a token from a machine whose clock is ahead would outlive its revocation. So `token server`
asks for the generation, and gives generation 0 if no node answers, which any revocation ends. Three checks failed open:

| Check | Now |
| --- | --- |
| Expiry, on a node that had yet to hear four others | The later of its own clock and the last time that it stored. Refusing everybody would stop failover between nodes that cannot reach each other |
| Revocation, on a node with no roster yet | It serves no credential |
| A token, on a node that was down at the revocation | It answers 503 until its roster has been level with another's. A credential needs no such rule, as one member is no quorum. That [overlooked the takeover](bugs/revoked-promote-lands-later.md) |

Clocks that are set back have [a rule of their own](clocks.md#expiry-when-the-clocks-are-set-back).

`revoke server` exits with 4 while any node is silent, and we checked that it must. A token needs one node's word, and the command cannot tell a dead node from one that is cut off from it and still serves callers.
Leases would tell, but a node that had lost its lease would refuse every token, in the very partition in which servers fail over. So the message now says what each kind of silence means, and how to end it.
