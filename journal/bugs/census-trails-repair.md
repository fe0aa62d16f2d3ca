# In a storm, the census is late to show that repair is done

**Found by** a model that reviewed changed tests. Two cases of `RaceTest` had stopped asking that the census agree with the disks within 5 s, and failed when that was put back. It is open, and no fix was tried.

Both runs are simulated, in a storm that never ends. The causes are likely ones, and were not traced.

| trigger | cells are whole after | the census | cause |
| --- | --- | --- | --- |
| All 12 nodes reboot | 2 s | has the right counts, but says that it is still counting until 9 s | Catching up still waits for its turn in a storm |
| One of 8 nodes dies, and another stays cut off from five | 17 s | counts up to 7 of 404 whole cells as short, and 5 too many in all, until about 70 s | The node that is cut off does not hear of some swaps |

0.5.0 met the 5 s, but its [repair was slower](repair-waits-out-storm.md). Counted from the fault, the census still settles within the tests' old limits of 16 and 88 s, and they check that. [Other late counts](cell-counts-lag.md) have their own page.

**Tests.** `RaceTest.theCensusSoonShowsARenewalInAStorm` and `theCensusSoonShowsARepairInAStormThoughACutLasts`, whose last checks are expected failures.
