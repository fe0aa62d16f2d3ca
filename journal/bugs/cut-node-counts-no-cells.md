# A node that took itself for cut off left its cells out of the counts

**Found** when [the check for bars](../proof-of-no-bar.md#tests-that-the-change-turned) changed the random draws of two tests. All figures are simulated.

**How it showed.** Just after 7 of 30 nodes had died, the cost of removing them was too low, and marked as a lower bound.
And a node that could not hear five of its six partners counted none of its cells for up to 175 s after a death, though they were whole.

A node that takes itself for cut off holds every node, so it is first in no cell's line. The others hear it, and leave those cells to it. We took the two cases for one bug, but their causes differed.

## An unlucky sample

An inquiry tries six peers, and four silent ones meant a cut. Now, if too few have answered halfway through, it widens the sample to 24. If most of those answer, it finds nothing and tries again.
Nothing waits for the extra pings, so a real cut is found as soon as before. A node that is already cut off sends none.
The cost was too low on 12 of 100 seeds before, and on none afterwards. Repeating the survey, which we had tried earlier, left 7.

We had feared that the small side of a real cut would start more repair. With 24 of 72 nodes cut off at random, some node there gave up one of the other side on 2 of 40 seeds before, and on 1 afterwards. That remains open.

## News that did not come

The second node really reached few others. But it went on inquiring after the dead node, and renewing its verdict, only because it had missed the diagnosis. It compared its diagnoses with the nodes that it watched, and heard none of them.

| each adds to the row above | seeds whose census is wrong 5 s after the repair |
| --- | --- |
| Before | 16 of 100 |
| An inquiry that hears under three nodes compares with them | 6 of 60 |
| Just after a cut, a partner that misses a question is at once asked through a third node | 1 of 60 |
| That node is always the one of the latest heartbeat | 18 of 100 |
| Such partners are asked again each second, for the 5 s after the cut | 0 of 100 |

The fourth row was worse, most likely because the node now caught up before the last swaps, and then did not hear of those.
We also tried asking after the short cells that a node counts but leaves to other drivers. That took the second row to 3 of 60, and was not needed in the end.

On seeds 101 to 200, which played no part in these choices, neither case failed.

**What is left.** A node that really reaches under half of the others still counts no cell while its verdict lasts, which is 4 to 7 s after a death here. See [partly cut-off nodes](cut-node-keeps-mended-cells-short.md).

**Tests.** `RemovalCostTest` requires the exact cost on 41 seeds, and `RaceTest.theCensusSoonShowsARepairInAStormThoughACutLasts` runs on 20.
