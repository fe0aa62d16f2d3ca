# The repair of two deaths in a storm slows clients too much

**Found by** a model that reviewed changed tests. This case of `CrowdingTest` had been replaced with a lighter one, and failed when it was put back. [The single pacer](../one-pacer.md) has since brought the p99 to about nine times the calm one.

**How it shows.** 18 simulated nodes on 6 cores serve 20,000 volumes and 1,600 requests a second, of which a quarter are promotes. Two nodes die. Clients' p99 rises from 7.9 to 66 ms, and the test allows 8 times, or 63 ms. Every request is answered. Runs of slightly older code gave 73 to about 80 ms. 0.5.0 met the limit.

**Cause.** Mending [no longer waits for a storm](repair-waits-out-storm.md), so it shares the cores with the failovers. That fix stays, since it keeps the promise of repair in 10 s.

**Tried.** Smaller groups of cells, on two seeds. Only groups of 16 brought the p99 down, to 60 and 63 ms. One death's seats were then only four fifths replaced after 10 s, and groups of 32 missed that promise too. The cores are over nine tenths busy, so clients' waits follow the rate of repair.

**Since then** the p99 has risen to about 400 ms, because mending [no longer backs off on crowded cores](../deaths-in-a-row.md). Without that rule it is 75 ms. The rule stays, since it keeps deaths in a row from losing cells.

**Test.** `CrowdingTest.theRepairOfTwoDeathsInAStormLeavesBusyCoresToClients`.

**Fixed** with [short swaps](../short-swaps.md). On four seeds the p99 rises from 17 ms to between 105 and 123, which is 6.2 to 7.2 times. The test demands under 8 again.
