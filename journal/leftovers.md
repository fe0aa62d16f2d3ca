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

## Limits

A cell can be settled only while its shard answers. If the shard is silent for a second during a survey, `status` counts a leftover that no member has settled yet.
