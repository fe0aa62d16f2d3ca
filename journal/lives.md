# Lives

**A node that returns syncs one number with each partner, and its seats then outlive swaps.** The swap's own value names those numbers, so no path that hands a state over has to know of them.
The rules hold in anchored cells, which from protocol level 7 are [all cells](#anchoring-every-cell). At level 6 a cell heals as in 0.8.0.

## The problem

In 0.8.0 a [rejoin](rejoining.md) or a [refill](refill.md) ends at the cell's next swap, since the newcomers know nothing of it. That has three costs.

- Every such seat is renewed by consensus. [At full size](full-size-0.8.0.md), a zone's return took 1,100,000 swaps for 240,000 lost seats.
- A swap that was left half voted can [end several fills at once](fills-across-a-swap.md), and with them the cell.
- An anchor could skip the first phase only on a seat that its node had granted since it last started.

## The rules

1. **A life is a fill, a boot and a run, ranked in that order.** No clock has a say, since a disk that was taken for lost would return with the latest time.

   | the start | raises | until its proof, the seat |
   | --- | --- | --- |
   | has its mark, or is vouched for | the run, if the node anchors a cell | counts as before, but is no anchor |
   | is any other reboot | the boot | is in doubt |
   | lacks the seat, or a later fill has it | the fill, in that cell | answers nothing |

2. **A proof** is a quorum of the cell, the seat included, that has synced the life and shown its states and pledges. A refill is a proof by four others. A seat that was granted in this run needs none.
3. **To know a life is to have promised two things**, in every slot. The member refuses the anchor's ballots of earlier lives. And it refuses a swap that omits the life.
4. **A swap names the boots and fills of the seats that it keeps**, and so does every state of its generation. A proposer names all that its promises show, also when it finishes another's swap.
5. **A seat that has changed hands shows a vote as hearsay** if it has since learned of a promise against it. Those of rule 3 count.
6. **A proof outlasts swaps only if it is clear**: no answer in it showed a vote for a swap, cast or overheard, and the seat's own is one of them. Any other proof ends with its generation. A refill counts only clear answers.
7. **Only a proof or fill from the generation in which the cell was anchored, or a later one, lasts.**
8. **No tally and no swap goes by runs.** Only proofs pass them on. An earlier run is dead, and all that it answered is still on the disk.
9. **A member that is behind is doubted as before**, since its reply does not say whether its proof lasts.
10. **A watch, a list's check of the catalog and the search for empty shards count only answers with one digest of lives.** A list's other searches count a finished fill in full, and a boot as unwitnessed.
11. **A bar needs every member to know each seat's present life**, and the process with that life to answer. It closes the slots that show a promise or a vote, and is then [settled](#settling-a-bar).
12. **A refill forgets its own disk's votes, and no proof takes those of a superseded process.** Safety no longer rests on it, but a settled bar would hold the cell up behind such a vote.

Why rules 3 and 6 suffice: a clear proof and a swap's votes are two quorums, so they share a member. It answered before it voted, so it knew the life, and the swap names it.

## How lives get through a swap

| option | what it needs | verdict |
| --- | --- | --- |
| Renew the seat in the swap, as 0.8.0 does | An offer to each returned node, and a veto for stale swaps | The problem |
| Send lives beside each decided state | A new field in `Decision`, `Install`, `Offer`, carried states, replies and sync news, logged before the state and kept for former members | Safe in a model. But one path that forgets them gives two primaries, and nothing would notice |
| Name them in the value, and never change an adopted value | A seat counts on if the state names its life | A stale swap still ends fills. Members could refuse it, but must yield when it may have been chosen |
| **Name them in the value, and let a finisher name more** | One refusal in the acceptor, and one line in `Round` | Chosen. A proposer that forgets them gets no votes |

A proposer must then know a vetoed swap again whatever lives it names, which `Batch.isSameAs` does. At first it did not, and a cell that was bound to such a swap was stuck, and not reported as lost.

The price is that two members can hold one slot's state with different lists of lives. Each list has every lasting life, so the list is no part of a state's identity.

## Holes that the searches found

| hole | effect | cure |
| --- | --- | --- |
| A and B vote for a swap. A clone of B rejoins, and overhears A's vote. A's wiped twin then refills from the clone, which has cast no vote | The swap omits a lasting fill, and the originals grant a rival | Overheard votes count in rule 6 |
| A list counts a rebooted node in full once it says that it has rejoined | An old disk lacks the row, and the list misses a change | A list doubts every boot, until old disks refill the rows that they lack |

The first form of these rules counted no answer that showed a swap's vote, so a rebooted seat stayed in doubt until someone closed the slot. Letting such a proof end with its generation is as safe, and waits for nobody.

A bar was thought to need an empty write in each cell after each boot or fill, since a lost vote can be the barred server's attach. It does not.
A proposer that saw the vote needs a quorum of promises, and every promise is synced and fetched. So only a slot that shows a promise has to be closed, and an idle cell has none.

## Settling a bar

That argument has a gap, which the first model missed because none of its originals ever takes its seat back. It was found by asking why a test's original got a veto, where it used to defer.

An original that runs on beside its clone never hears of the bar. In 0.8.0 a notice in the cell's state stopped it, and later the renewal did. Now it can cast a lone vote for the server's attach.
No tally counts that vote. But if the original reboots and rejoins, the vote is a present life's. With three members dead, a proposer must then take it for possibly decided, and overrides the veto.

| the original's seat went to | what stopped the vote before bars were settled |
| --- | --- |
| a refill | Rule 12, unless a partner on an old disk hears the original before it hears of the fill. The model found that |
| a clone at another address | That boot is a suspect's, so bars write notices and repair renews the seat |
| a clone at the same address, whose ticks the witnesses heard | They find the original old, so it refills |
| a clone at the same address, whose ticks they missed | **Nothing** |

| cure | verdict |
| --- | --- |
| A write in each cell after each boot, which names the lives | Complete, but it is a renewal by another name |
| A rejoin drops a vote that no partner shows | Safe, but a partner that rejoins at the same time has fetched it |
| A seat in doubt hides such votes | Unsafe: five true disks would all act as old ones |
| An attach needs a second member's word, as the anchor's last vote would be | A paused original can have a late request in its socket |
| A disk that finds a boot which it never drew refills | Two reboots out of reach outrank the clone unseen, unless boots carry their ancestry |
| A member hides its vote for the attach of a settled server | Unsafe: it may have cast an override that was chosen after an unbar, and hear of the settlement late |
| **A bar whose search has found nothing is marked as settled, and members then refuse to override it** | Chosen. A refusal can never give a slot two values |

The mark travels in a second search, which also finds any override that came before it. So a bar costs one more pass.

- A member takes the mark before it reads its pledges. At first it saved a search's entries only as it answered.
- An override is deferred where a member may lack the mark: in a new seat until it has checked for bars, and after a start until it has compared rosters within the cell. A plain reboot needs no node outside the cell, since a failover can wait behind an override.
- Only an unbar ends the mark. If it named the bar's version, a second bar that failed would undo the first one's promise.
- The unbar's own write ends it. At first only its search did, and if that failed, the next bar was settled from its start, and held up an attach that had been chosen.

The price is a wait where there was a wrong answer. The cell needs a quorum in which nobody knows of that vote, and a rejoin spreads it as hearsay.

`settled.pml` checks this. Three of its planted faults passed at first, and each showed a gap in the model: members never learned of the third life, so that no second search could end beside it; a search was counted when it was saved; and only one disk could be lost.

## Wrong guesses in the code

- **A refilled seat was still swapped, in 8 of about 240 seats.** A member heard of the fill before the node's new incarnation, or of the claim before the news that the node was refilling.
  No member can tell which of the two is older. So the node itself refuses a new seat, and the member learns the fill from the answers.
- **The swaps' veto seemed needless once fills last.** On starved cores, 33 cells in two runs had five or six live seats, and ended by a stale swap whose newcomers had been wiped since.
  So a cell with a fill keeps the veto, for a swap that seems to leave fewer than four seats. Its gain on real nodes was not measured.
- **`/readyz` waited for a renewal that never came.** It now takes a finished fill.
- **A node refused new seats for good, when a twin that then died had refilled them last.** It took itself for the holder, and nobody told it otherwise. With each such refusal it now compares fills with a member.
- **Rule 6 needs no flag in the answers.** The row holds the highest vote that any answer showed. If that is no swap, no lower vote for one can be chosen. The models have no ballots there, so this is an argument.

## What the searches cover

[The models' page](../testing/model/README.md#lives-in-anchored-cells) lists the planted faults.

| subject | model | sizes that are safe |
| --- | --- | --- |
| Rules 1, 2, 5 and 8, and the anchor's half of rule 3 | `anchorlives.pml` | 3 members of which up to three fail, 5 of which two do, and 7 of which the anchor does; one swap |
| Two swaps, of which a member may skip one | `lives.pml` | 3 members with two wipes or one old disk; 5 with one wipe |
| Second fills and boots; a refilled disk that is rolled back | `lives.pml` | 3 members; second fills across two swaps |
| That every swap names each lasting life | `lives.pml` | 7 members with two wipes, or a wipe and an old disk; 5 with a suspect and an unwitnessed old disk |
| The rise to level 7 | both | A swap of level 6, and then an anchored one |
| Lists and watches | `lives.pml` | 3 members with a wipe and an old disk |
| Bars | `barlives.pml` | 3 members, of which two change hands |
| Settled bars, and rule 12 | `settled.pml` | 5 members, with an original that returns and two lost disks |
| A stale swap | `staleswap.pml` | 7 members, any wipes, two deaths. The rules of 0.8.0 lose a cell with two voters and one death |

Lives change nothing about witnesses. They only decide whether a disk is suspect, unwitnessed or void, which `reboot.pml` checks. These models let no witness help, so they allow more than the product does.
No search has liveness, or a bar across a swap. Rule 5 matters for swaps only with three failing nodes. The search finds the fault without it, but with it ran out of 2.8 GB, so that case rests on the argument.

## What it gains

A model ran these on a machine whose load from other work was 45 to 140. Each figure is one run. *On* is `TIDEPOOL_LEADERS=1`, so it has leaders and anchors too, and the steps of lives were not measured apart.

`bench/simulated-fleet w540 1 100 wipe:40 death:40 power:240` has 540 nodes of 1,000 seats, with 531 partners each. The load does not affect it.

| | off | on |
| --- | ---: | ---: |
| A wipe: swaps for a seat | 1.00 | 0.00 |
| messages for a seat | 61.1 | 22.3 |
| modelled CPU for a seat, ms | 14.8 | 5.6 |
| A death: messages for a seat | 70.5 | 67.9 |
| A zone's power cut: swaps by 240 s | 44,743 | 11,286 |
| messages for a node | 7,845 | 4,771 |
| cells with no dead member that are whole at 30 s | 62% | 65% |
| when all of them are, to the next 5 s | 45 s | 45 s |

**So lives end the renewal, and do not hasten the zone's return.** The third that waits is about the share of cells with a member on a machine that is six times slower.
The roster's gossip is 1,075 of a node's requests, and the rejoin 321. So quiet reboots and fewer partners come next, as [the prototype](crews.md) found.

`bench/mass-failure/run.py CASE --machines 3 --per-machine 3 --seats 3000 --tail 10` ran 15 real nodes on four cores, at a load of 45 to 85. Every confirmed write was read back.

| | off | on |
| --- | ---: | ---: |
| A wipe: datagrams for a seat | 3.9 | 1.6 |
| CPU for a seat, ms | 3.35 | 2.36 |
| whole after, s | 4.6 | 4.7 |
| the writes' p99 until then, ms | 28 | 98 |
| A power cut: whole after, s | 9.7 | 11.5 |
| every write takes under 1 s from, s | 6.9 | 12.8 |

The power cut's runs end before renewal would begin, so they show only what the switch costs. Nobody has traced why writes were slower with it.

**They did not cure wipes on starved cores.** These are the stretches of `experiments/repair/starve.py` on three cores, which the other work also used.

| seed | switch | load | volumes unread, of 20,000 | cells ended by a swap | operations that failed |
| --- | --- | ---: | ---: | ---: | ---: |
| 33851 | off | 84 | 878 | 22 | 5,122 of 36,723 |
| 33851 | on | 99 | 901 | 27 | 17,852 of 36,723 |
| 61207 | on | 142 | 663 | 86 | 26,946 of 37,106 |
| 90417 | on | 69 | 118 | 1 | 17,293 of 39,590 |

0.8.0 left 99 to 1,100 unread, and the prototype 0 to 13. That one wrote no fill for each cell, and made no trial before a second fill.
Most of the cells that were lost with the switch on had no quorum for 2 s after their last loss of a disk, so no refill could have saved them then. They had had one earlier, with a disk already missing.
[The cause was CPU](refill-on-starved-cores.md), and has its own page.

With bands a node of that cluster has 58 partners. A wipe then takes 21.7 messages a seat, of which the refill's own requests are 0.9.
Gossip is 16.2, as the news of one node goes to all 540, six times each, in about five batches. So the aim of 4 needs a cheaper gossip, and no cheaper refill.

With the later changes to the refill and [the rejoin](#a-rejoin-has-no-digest), and with bands, the same simulated zone returns sooner. It is one run, so no change's own share is known.
Of the cells with no dead member, 89% were whole at 10 s, 99.9% at 15 s and all at 20 s. From 10 s on no write took a second. There were 8,749 swaps, for about 6,000 dead seats and 3,000 wiped ones.

## Anchoring every cell

A volume's cell is anchored at birth. Any other is anchored by an empty write of its first member in line, as a chore of repair.

- **A new shard is not anchored at birth.** Rival founders must build the same first state, and could see different levels.
- **A volume's cell is first looked up in the catalog.** A recovery takes a cell with a write for one that was in use, so a creation that lost its name must stay unwritten.

Two causes of renewal went with it, since they served only callers that 0.9.0 refuses, or only hurried what follows anyway: a suspect that was cleared late, and a refilled shard.

## A rejoin has no digest

The plan was a digest for each partner, so that a rejoin costs by what has changed. It was not built.

- **A digest pays only in an idle cluster.** If 3% of the cells change in an outage, most ranges of 30 cells differ. The storm of a zone's death changes 20%.
- **Warm, a seat costs the rejoining node about 10 µs**, and each partner 1 µs. That was a profile of nine simulated nodes with the quick compiler. Passes over the rows, which each piece of news starts, cost more.
- **Large nodes waited for round trips.** On [63 machines](quarter-fleet.md), nodes of 58,000 seats took 9 s to ask all partners, with their loops asleep for 45% of it. That is 744 requests, eight at a time.

| change | gain |
| --- | --- |
| A partner that was itself in doubt is asked again by a sample of one datagram, and the rest follow while answers improve. The pause used to grow with the questions, to 15 s | In a simulated zone of four nodes with 28,000 seats, and a fifth dead, all seats counted after 2.5 s, and not 4.5 |
| A request has 2,000 cells, and not 500, unless the links have a queue | A quarter as many round trips. Not timed on a fleet |
| A suspect seat counts once its own cell's members have answered for that cell, and not once they have answered for all | Not measured. It spares a cell the rest of a slow partner's queue |

## What is left to build

| class | what |
| --- | --- |
| `Refill`, `Survey` | After a reboot, list the rows that an old disk lacks. Today the scrub finds them. `Coverage` could then count a boot in full, and lists would bear three silent members |
| `Rejoin`, `PartnerSync` | A rejoin still [costs by the seats](#a-rejoin-has-no-digest), and a slow machine is asked by all its partners at once |
| `RefillRound`, `Fill` | A half-voted swap holds a refill up until its slot is closed. A fill that ends with its generation, as a rejoin's proof can, would not wait |
| `StandingsPublisher`, `DiskTrust` | A reboot is still gossiped, and begins an incarnation. Seats of more than 16 incarnations are renewed |
| `RowIndex` | A node that ever had a fill is never plain again, so each search reads all the rows that name it. Index the seats as they are held |
| `Boots`, `AcceptorState` | Replies name up to seven boots for good, and a read doubts a member that is behind in the same generation. Neither cost was measured |
| `KnownRuns` | Its rows are never swept. There is one for each incarnation of a partner that has restarted as an anchor |
| `Lives` | A node that is resumed from a snapshot of its memory, unannounced, does not begin a new run |
| `RESTORE_SHORTCUTS`, the other branches of `RepairNeed`, half of `SwapVeto` | They serve only cells that are not anchored, and can go in the release after the one that anchors all |
