# Leftover rows

## The problem

A creator makes a cell before it claims the name, so an interrupted creation or a lost race leaves rows that no volume uses. So does a deletion that a member missed.
In [a run of 30 minutes](promise-check.md) they kept most nodes from `/readyz` for ten, and `status` advised `vouch` and `recover` with nothing lost. In the soak, [one kept `status` unhealthy](bugs/one-cell-stays-queued.md) for three minutes.

There were five causes:

- The look-up that found a leftover was a chore. It waited 20 s, and then for storms and for other repair.
- The finding was in memory, and ended at any restart or swap.
- A rebooted node cannot rejoin a cell that its partners lack. It then called itself stalled, and all its cells were renewed.
- A wiped node is not ready while any row names its lost seat.
- `status` asked the catalog about a cell that seemed lost, but not about one that seemed to need a vouch.

## The design

The finding used to be a guess: a cell that the catalog does not name may be claimed a moment later. That is why it could not be saved or relied on.
It now rests on the proof that the clean-up uses to drop a row, which defeats any claim that is still to come. A creator's word that it has given up, with a majority's that the cell is not named, is as good.
The finding is saved, the other members are told, and the cell is not mended any more. Its rows are still kept for 10 minutes.

Whatever a row holds up *doubts* it: a failed swap, a seat that has not rejoined, a probe of `/readyz`, or the index of names after 25 s. `CatalogAudit` checks one doubt half a second later, also in a storm.
It goes on, with twice as many at a time, only while it finds leftovers. One real cell is reason enough for the hold-up, so an outage costs each node at most two look-ups a second. The chore still visits the rest.

A rebuilt catalog may name a cell that the lost one had disowned. So a leftover is looked up again whenever it would need a swap, and before it is dropped.

| rejected on paper | trouble |
| --- | --- |
| Drop the row at once | After a mistaken `recover`, those 10 minutes are all that saves the old cell |
| Make every look-up urgent | A silent zone puts thousands of real cells on each node in doubt |
| Settle every new cell that is not named yet | It would defeat creators that are only a little slow |

## What it gains

In simulation, a rebooted node with one leftover is ready within 5 s and renews no cell, where it took 39 s. Nine of the 13 cases of `LeftoverTest` fail without the change.

On nine real nodes that shared three cores, ten bulk creations were killed, which left 2,100 to 2,900 cells beside 3,300 volumes. Five nodes were then restarted in turn, in one run of each build.
The later build also starts and refills faster. Neither run advised `vouch` or `recover`, so that fix was seen only in simulation.

| | seconds until ready after a reboot | after a wipe | leftovers counted, at first and at the end |
| --- | --- | --- | --- |
| Before | 20.8, 1.9 | 18.8, 14.5, 8.4 | 2,097 and 2,721 |
| After | 1.8, 1.4 | 6.1, 7.5, 10.7 | 2,886 and, 28 s later, 707 |

## One audit

Three parts compared a row with its entry, each with rules of its own: the look-up of a cell in trouble, the scrub, and the check of moved cells after a start. All now call `CatalogAudit`, which also has the clean-up's proof.
The four that go the other way, from entries to seats, [prove different things](one-judgement.md#the-wrong-guess) and stay apart. We had hoped to lose 1,000 lines, and the code grew.

## A name that keeps changing hands

In one upgrade on real nodes, a drain stalled for 90 s on 23 leftovers of a name that was deleted and created many times a second.
The proof read the catalog twice: once to learn that another cell had the name, and again to learn which. If the name was free by then, it gave up for 5 s. Rows that are tried together share those reads, so they failed together.

We first guessed that the other cell was gone before it could be asked. But a deleted cell answers. In six simulated drains, all 800 failed proofs had found the name free at the second read.
The first answer already holds the location, so the second read is gone. `DrainTest` has a name whose rhythm defeated four tries in a row. The real stall was seen once and left no trace, so it is inferred to be the same.

## Limits

A cell can be settled only while its shard answers. If the shard is silent for a second during a survey, `status` counts a leftover that no member has settled yet.

## Details as of 0.7.0

A row that is no longer needed is kept for at least 10 minutes, and then dropped only on proof:

| row | proof |
| --- | --- |
| A former member's pointer to the cell's new location | All 7 current members have a state at least as new, and the catalog has their location |
| A seat of an abandoned swap | Its generation was decided without it |
| A deleted cell, or one that lost the race for its name | The catalog will never name it |
| A seat for a creation that never came | All but 3 nodes say that they have no state of the cell. A draining node drops it without the wait |

A node finds leftovers by asking the catalog. It asks about any row that holds up a swap, its own rejoining or another node's `/readyz`.
It also asks about a new cell that has had no name for 25 s, so a `create` that is slower than that has to make another cell.
