# A node that takes itself for cut off leaves its cells out of the counts

**Found** when [the check for bars](../proof-of-no-bar.md#tests-that-the-change-turned) changed the random draws of two tests.

**How it shows.** A node that cannot hear five of its six partners counts none of its cells, for up to 175 s, though they are whole. That happens on about 15 of 100 seeds.
And just after 7 of 30 nodes have died, the cost of removing them is too low on about 10 of 100. In the case that we traced it was 3 volumes for 4, and was marked as a lower bound.

**Cause.** An inquiry tries six peers. If four are silent, the node takes itself for cut off for 4 s, and holds every node, so it is first in no cell's line. The others hear it, and leave those cells to it. A removal's survey counts it as absent, since it may have missed swaps.

**Tried.** Repeating the survey while a node says that it is cut off took the failures from 13 to 7 of 100, and we dropped it. A second sample of peers would make the verdict rarer, but also on the small side of a real cut, where it keeps repair from starting. We did not build that.

**Tests.** `RaceTest.alsoIfTheNodeBehindTheCutTakesItselfForCutOff` and `RemovalCostTest.alsoIfASurvivorTakesItselfForCutOff` try seeds until one shows it.
