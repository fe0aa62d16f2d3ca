# A dead node's seats took 13 s in a storm

**Found by** a model that compared the promises with [the measurements](../failovers-first.md). `RaceTest` had been loosened to fit.

**How it showed.** The promise is 10 s. In a storm it took 13 s, on busy cores 25 s, and 10 s more if the node had just rebooted.

**Cause.** Mending paused for 8.5 s to let failovers pass, and was then slowed by the fourth power of the loop's lateness. A rebooted node was given 10 s to answer a heartbeat.

**Fix.** Mending and the pass that counts cells never wait for a storm, and mending goes at its usual pace. So `status` also counts short cells during a storm. A rebooted node is given 5 s, and more only if it answers late.

These are simulated runs of 18 nodes on 6 cores, with 1,600 requests a second, of which a quarter are promotes. The dead node has 5,000 seats. Clients' p99 is 8 ms before the death.

| option | whole, on two seeds | clients' p99 meanwhile |
| --- | --- | --- |
| As it was | 24.5 and 24.8 s | 35 and 41 ms |
| No pause, and load slows mending at most 32 times | 8.3 and 9.0 s | 97 and 105 ms |
| **No pause, and the usual pace** | 8.5 and 9.8 s | 52 and 53 ms |

The second row also made the renewal of a crowded zone take 11.5 s in place of 7.

**Cost.** Failovers share their cores with the repair of a death that falls in their storm. With two deaths and 13,000 seats, clients' p99 rose from 41 to 52 ms to about 80. That [misses a test's limit](storm-repair-slows-clients.md). A silent rack is held, so its own storm still meets no repair.

**Still true.** Cores that are fuller than these make repair slower than 10 s.

**Test.** `RaceTest`'s cases with a storm, and `CrowdingTest.aDeadNodesFiveThousandSeatsAreReplacedInAStormOnBusyCores`.
