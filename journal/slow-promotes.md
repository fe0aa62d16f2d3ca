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

## What changed

| change | why | its gain |
| --- | --- | --- |
| A loop that has had no rest for 8 ms in a wave runs at nice -10 | It gets a core of its own | The longest that a busy loop waits for a core falls from between 58 and 95 ms to about 40. The tail fell from 121 to 105 ms in one comparison, and from 107 to 102 in another |
| On full cores, turns and syncs are 8 ms apart, and not 3 | Each sync costs about 0.4 ms of CPU, and each turn a datagram to every partner | From 114 to 102 ms, and 5 to 30 µs a promote. A wave's p50 is no longer for it |
| The gap between syncs no longer shrinks with the rate of packets | That limit is for the socket. The busiest nodes synced most often | With syncs 4 ms apart a promote took 249 µs, against 206 with 8 |
| Repair sends no step at a crest, except for cells with no slack | The pacer held only new swaps | Over 20 µs a promote in the profile, where it no longer shows. Not timed alone |
| Other calls make way for up to 480 ms, and not 200 | They came back just when a slow wave could least bear them | None in waves that end in time. Not timed in slow ones |
| A round waits 40 ms at a crest before it asks a spare | A node of a fleet has too few rounds to learn how slow they are | Not measured. It is meant for the fleet |
| The load generator's JVM compiles ten times sooner | It compiled the hedge in mid-wave | 8 to 11 µs a promote. **This gain is not the product's.** The peers' generator is warmed by 200,000 promotes |

Together they took seed 92713 from 225 ms to 89 and 105, and seed 92712 from 182 to 122. Each is one full-size run with the trace on, and the machines differed. [The manual](../docs/benchmark.md#through-leaders) has three fresh seeds on a busier host, with 147 to 150.
The higher priority needs root or `LimitNICE=-10`, which the systemd unit sets. These runs had root.

### How each was timed

Whole runs differ too much to show a gain of a tenth. So one cluster met 34 waves of 25,000 promotes, each for another rack, and the variants took turns wave by wave through a mapped file of switches.
A figure is the median of four to ten waves, and the tail is the wait of the 600th slowest promote. No rack was cut off, so nothing was repaired. **Like waves still ranged from 67 to 159 ms, so a difference under 15 ms may be noise.**

```sh
git apply experiments/lead/trace.patch
./tidepool workload waves /tmp/w --full --seed 92713
experiments/lead/stages.py /tmp/w
experiments/lead/many.py /tmp/w /tmp/many 34 25 && experiments/lead/compare.py /tmp/many 0 b1 n3
```

## What failed

| tried | result |
| --- | --- |
| The load generator's loops at nice -6 throughout | The wait moved into the anchors' lanes |
| Precedence for callers' loops that are behind | 103 ms against 102 |
| Naps and gaps of 12 ms | 93 to 102 ms against 102 |
| Naps that ignore timers; turns of 192 or 256 requests; a finished sync ends the nap | Each was as slow or slower, with more datagrams |
| The sync thread at nice -10 | No gain |
| No thread for replies | About the same CPU, and 20 ms more on the busiest loops |
| Asking members that have a bundle waiting already | 94 ms against 102, and 0.2 datagrams fewer. It may be noise, and is a switch in the patch |
| A first ping after 120 ms | No gain, once the waits were shorter |
| `TIDEPOOL_OPTIMIZE=1` | The nodes took 47 s to start, and still compiled for 180 µs a promote 30 s later. The one wave after that had cheaper loops |
| Spacing turns and syncs by 2 to 5 ms under steady writes | At 35,000 a second a put costs about 600 µs and 10 datagrams, with or without. The host took 3 to 8 cores, which hid any gain in time |

**Wrong guesses.** We expected collections and compiling to make the tail, and a quicker sync to shorten it. Fewer syncs did.

## What stands in the way

This is seed 92713 after the changes, in the run with a p99 of 105.

| ms | unsent | ping | socket | lane | to the member | sync | to the anchor | answer |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| All | 11 | 3 | 3 | 2 | 5 | 18 | 4 | 5 |
| The slowest 600 | **56** | 12 | 6 | 4 | 7 | 16 | 5 | 5 |

1. **All the work.** A promote takes 184 to 258 µs, and a wave that is due in 104 ms leaves 32 cores 135. Each 10 µs more adds 8 ms to the tail. The nodes' Java is half of it, and its profile is flat.
2. **The load generator** has a quarter of that work, and now half of the tail. On a fleet the callers have cores of their own.
3. **Naps and gaps** are about 35 ms of each promote, and an eighth of ZooKeeper's p99 is 50.
4. **The quick compiler.** An untried way to the optimizing one: profile in the interpreter (`Tier0ProfilingStartPercentage`, and tier 4's thresholds below tier 3's), so that code outside a short list is compiled only once. A restarted node would be slower at first.

Runs of seed 92713 at two commits had one check or put of just over 4 s, which is the longest life of a lean round. It did not come back once such rounds were logged, so its cause is not known.

**Not checked:** what these changes do to a dead zone. `zone-waves` had a p99 of 1,436 before them, and 1,703 and 3,927 after, on other machines and with other changes between. A run beside 5c307876 would tell.
A lone promote had a p50 of 3.7 ms on a very busy host, with no earlier commit beside it.
