# Lives

**A node that returns syncs one number with each partner, and its seats then outlive swaps.** The swap's own value names those numbers, so no path that hands a state over has to know of them.
The rules hold in [anchored](../docs/protocol.md) cells only. Every other cell heals as in 0.8.0.

## The problem

In 0.8.0 a [rejoin](rejoining.md) or a [refill](refill.md) ends at the cell's next swap, since the newcomers know nothing of it. That has three costs.

- Every such seat is renewed by consensus. [At full size](full-size-0.8.0.md), a zone's return took 1,100,000 swaps for 240,000 lost seats.
- A swap that was left half voted can [end several fills at once](fills-across-a-swap.md), and with them the cell.
- An anchor could skip the first phase only on a seat that its node had granted since it last started.

## The rules

1. **A life is a fill, a boot and a run, ranked in that order.** No clock has a say, since a disk that was taken for lost would return with the latest time.

   | the start | raises | until its proof, the seat |
   | --- | --- | --- |
   | has its mark, or is vouched for | the run | counts as before, but is no anchor |
   | is any other reboot | the boot, and the run | is in doubt |
   | lacks the seat, or a later fill has it | the fill, in that cell | answers nothing |

2. **A proof** is a quorum of the cell, the seat included, that has synced the life and shown its states and pledges. A refill is a proof by four others. A seat that was granted in this run needs none.
3. **To know a life is to have promised two things**, in every slot. The member refuses the anchor's ballots of earlier lives. And it refuses a swap that omits the life.
4. **A swap names the boots and fills of the seats that it keeps**, and so does every state of its generation. A proposer names all that its promises show, also when it finishes another's swap.
5. **A seat that has changed hands shows a vote as hearsay** if it has since learned of a promise against it. Those of rule 3 count.
6. **A proof outlasts swaps only if it is clear**: no answer in it showed a vote for a swap, cast or overheard, and the seat's own is one of them. Any other proof ends with its generation. A refill counts only clear answers.
7. **Only a proof or fill from the generation in which the cell was anchored, or a later one, lasts.**
8. **No tally and no swap goes by runs.** Only proofs pass them on. An earlier run is dead, and all that it answered is still on the disk.
9. **A member that is behind is doubted as before**, since its reply does not say whether its proof lasts.

Why rules 3 and 6 suffice: a clear proof and a swap's votes are two quorums, so they share a member. It answered before it voted, so it knew the life, and the swap names it.

## How lives get through a swap

| option | what it needs | verdict |
| --- | --- | --- |
| Renew the seat in the swap, as 0.8.0 does | An offer to each returned node, and a veto for stale swaps | The problem |
| Send lives beside each decided state | A new field in `Decision`, `Install`, `Offer`, carried states, replies and sync news, logged before the state and kept for former members | Safe in a model. But one path that forgets them gives two primaries, and nothing would notice |
| Name them in the value, and never change an adopted value | A seat counts on if the state names its life | A stale swap still ends fills. Members could refuse it, but must yield when it may have been chosen |
| **Name them in the value, and let a finisher name more** | One refusal in the acceptor, and one line in `Round` | Chosen. A proposer that forgets them gets no votes |

The price is that two members can hold one slot's state with different lists of lives. Each list has every lasting life, so the list is no part of a state's identity.

## Holes that the searches found

| hole | effect | cure |
| --- | --- | --- |
| A and B vote for a swap. A clone of B rejoins, and overhears A's vote. A's wiped twin then refills from the clone, which has cast no vote | The swap omits a lasting fill, and the originals grant a rival | Overheard votes count in rule 6 |
| A list counts a rebooted node in full once it says that it has rejoined | An old disk lacks the row, and the list misses a change | A list doubts every boot, until old disks refill the rows that they lack |

The first form of these rules counted no answer that showed a swap's vote, so a rebooted seat stayed in doubt until someone closed the slot. Letting such a proof end with its generation is as safe, and waits for nobody.

A bar was thought to need an empty write in each cell after each boot or fill, since a lost vote can be the barred server's attach. It does not.
A proposer that saw the vote needs a quorum of promises, and every promise is synced and fetched. So only a slot that shows a promise has to be closed, and an idle cell has none.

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
| A stale swap | `staleswap.pml` | 7 members, any wipes, two deaths. The rules of 0.8.0 lose a cell with two voters and one death |

Lives change nothing about witnesses. They only decide whether a disk is suspect, unwitnessed or void, which `reboot.pml` checks. These models let no witness help, so they allow more than the product does.
No search has liveness, or a bar across a swap. Rule 5 matters for swaps only with three failing nodes. The search finds the fault without it, but with it ran out of 2.8 GB, so that case rests on the argument.
