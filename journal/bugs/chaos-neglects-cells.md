# Repair left a few cells alone until they were lost

**Found by** a model that tested under stress, with `workload chaos`.

**How it showed.** Repair mended some 1,560 cells within seconds of each lost disk, and left four short for 23 to 88 s. Three of them lost a fourth disk meanwhile.

**Cause.** The first driver of each was the newcomer of its last swap. It had missed the decided state, so it did not know that it should drive. Both ways out starved:

- It would have asked what became of its offer, but that was a chore, which waits up to 60 s in a storm.
- The next member stepped in only after 2 s in which no node changed and no other cell was mended. One clock served all cells, and any such news set it back.

**Fix.** `StandIn` keeps a clock for each short cell. Only a swap that helps that cell sets it back. Asking after an offer now has the short pause of drains. Load slowed cells with no slack up to 100 times, and now does not.

**What was tried.** A second driver adds load where the first is only slow, so we counted the swaps of `ZoneRebootTest`'s zone, on seeds 1 to 4.

| the clock | swaps |
| --- | --- |
| One for all cells, as it was | 5,500 to 6,400 |
| For each cell; a third of the speed for cells with slack while others are mended | 6,600 to 9,600 |
| A quarter, and it stands while the member has its own cells to start | 6,100 to 9,400 |
| **Also a quarter while a rack or zone returns** | 6,000 to 6,800 |

The middle rows are inflated by a flood of look-ups that was removed at the same time, so not all of the last step's gain is the clock's.

**Cost.** About 8% more swaps when a zone returns. A node keeps up to 3 MB for the cells that it waits on. With no first driver, a cell with slack can wait 8 s for each place in line while other cells are being mended, and four times that while a zone returns.

**Not changed.** A cell that waits for a vouch has no quorum to swap with. Four disks that die within the seconds that repair takes still lose a cell.

**Test.** `NeglectTest.aCellWhoseFirstDriverMissedItsStateOutlivesFourLostDisks`, which lost the cell before.
