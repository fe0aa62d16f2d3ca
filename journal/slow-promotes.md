# Where the slow promotes wait

## The problem

The promotes' p99 in `waves` was 0.6 of ZooKeeper's, and differed fourfold from run to run. Earlier pages counted CPU by thread, and none followed a slow promote.
A model did the work below, on machines with 32 AMD EPYC cores whose hosts had other tenants.

## The trace

Each process notes the steps of every promote in a mapped file. A script joins them, and follows the member whose vote made the quorum.
These are the largest waves of two full-size runs at 5c307876. Each has about 24,700 promotes, and the slowest 600 set the run's p99. Times are means in ms.

| the promote waits | seed 92712, all | its slowest 600 | seed 92713, all | its slowest 600 |
| --- | ---: | ---: | ---: | ---: |
| In the load generator, before it is sent | 15 | 48 | 41 | **182** |
| For a primary's ping | 3 | 6 | 4 | 4 |
| In the anchor's socket | 3 | 6 | 5 | 6 |
| In the anchor's lane of new failovers | 14 | **119** | 15 | 13 |
| For the member to read it | 6 | 6 | 9 | 8 |
| For the member's sync, which itself takes under 2 | 15 | 8 | 18 | 10 |
| For the anchor to read the vote | 5 | 5 | 6 | 7 |
| For the caller to read the answer | 6 | 6 | 8 | 5 |
| The run's p99 | | 182 | | 225 |

| µs of CPU for each promote | all | nodes' loops | callers' loops | syncs | replies | the callers' compilers | the nodes' compilers | collectors |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| seed 92712 | 340 | 200 | 65 | 38 | 14 | 11 | 5 | under 2 |
| seed 92713 | 361 | 214 | 67 | 43 | 14 | 10 | under 2 | 2 |

**The tail is one or two threads.** In the first run two of 35 anchors had all of the slowest 600, and in the second the load generator held them. Such a thread needs a whole core, and Linux had it share one: a loop ran for 182 ms and waited for 179.
Which thread that is, and for how long, is chance. A wave that lasted over 200 ms then met the attaches that had made way for it, and grew longer still. With the host's other tenants, that explains the spread.

Compiling on the nodes, code that is thrown away, second tries and two-phase rounds played no part. Swaps that were under way when the wave began took over 20 µs a promote.
