# In a storm, the census was late to show that repair was done

**Found by** a model that reviewed changed tests. Two cases of `RaceTest` had stopped asking that the census agree with the disks within 5 s, and failed when that was put back.

Both runs are simulated, in a storm that never ends.

| trigger | how it showed | cause | fix |
| --- | --- | --- | --- |
| All 12 nodes reboot | Cells were whole after 2 s, but the census was still counting until 9 s | Catching up waited for its turn in a storm | It no longer does, as it brings lost seats. Load still slows it steeply |
| One of 8 nodes dies, and another stays cut off from five | Cells were whole after 17 s, but 7 of 404 counted as short until about 70 s | The node that was cut off missed their swaps, and its look-up in the catalog waited for the storm | `MissedSwaps`: a node that cannot begin a swap, and has members out of reach, asks one of the planned nodes for a newer state |

**A fix that failed.** Asking only the cell's members changed nothing. The 7 were just the cells in which the node reached no member, and only their newcomer could tell it.

**Cost.** Catching up shares the cores with a storm. A node with members out of reach sends one more request a second. One that reached none of the planned nodes was [fixed later](cut-node-keeps-mended-cells-short.md).
[Other late counts](cell-counts-lag.md) have their own page.

**Tests.** `RaceTest.theCensusSoonShowsARenewalInAStorm` and `theCensusSoonShowsARepairInAStormThoughACutLasts`.

**Found on the way.** The new requests tipped `MendingTest.allWhoAreNextInLineStepInTogether` over its 10 s, which 2 of 14 other seeds had missed already. A trickle of mended cells kept slowing the stand-ins' clocks for the last few. That now needs over 32 waiting cells, and the 14 seeds take 6.8 to 9.8 s.
