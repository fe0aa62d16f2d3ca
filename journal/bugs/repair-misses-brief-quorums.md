# A drain or a hold kept a lost seat from being mended

**Found by** a model that traced a lost cell in the record of another, which tested all promises under overlapping faults. [That trace](disks-die-faster-than-repair.md#a-cell-lost-to-four-wipes-in-208-s) does not show that either fault lost that cell.

**How it showed.** On 15 real nodes, a cell that could commit still lacked a wiped member's seat 15 s after repair was started:

| case | cause | fix |
| --- | --- | --- |
| Another member was draining, and a third had rebooted and was out of the drivers' reach | `Planner.mend` put the drain into the same swap, and such a swap needs every seat that it asks for. Only the scrub would have renewed the lost seat | Any part of a mending is kept. Sound seats are drained once the cell is whole |
| The wiped node's zone then died | The hold, 10 minutes by default, also covered a seat that was known to be lost | `ClusterView` takes such a seat for dead |

With the fixes both cells had their seat within those 15 s, and the zone's other seat was still held.
The first case also showed in a replay of the record's faults on nodes patched to log each swap. One cell threw away three swaps that had 4, 5 and 5 of their 6 seats, and was short for 124 s.

**Wrong guesses.** That a wiped node refuses its seat while it drains: it does not. That drivers wait too long for a node that has returned: one waited over 3 s in the replay, but trying at once for a cell with no slack gained nothing on seven of ten simulated seeds, and was left out.

**Cost.** A short cell with a draining member takes two swaps in place of one. A rack or zone that is wiped and then falls silent has its lost seats moved elsewhere, and back later. So may a node that falls silent just as it announces a reboot.

**Test.** `BriefChanceTest`.
