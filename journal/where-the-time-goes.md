# Where the time of a storm goes

**The largest wave of failovers takes 5.7 times its limit on 0.8.0, and took 2.1 times on 0.7.0.** The nodes of one zone run out of CPU. They wait less for the disk than before.

A model measured `waves` at its full size of 2,000,000 volumes, with a rack cut off. Three runs of 0.7.0 (b8c11e6f) took turns with three of 0.8.0 before its last fixes (11355402), each on a cluster that it had founded.
In all six, every operation was answered and the history verified. The promotes' p99 was 284, 262 and 298 ms on 0.7.0, and 790, 844 and 1,176 on 0.8.0.

**Everything ran on one machine,** with 32 AMD EPYC cores and no network delay. So a "machine" here is one of 36 node processes, one of 32 caller threads, or one of the 40,000 storage servers that those threads play.
Tidepool is meant for up to 1,000 machines, and that was not run.

```sh
bench/run --help                                            # in each checkout; builds it and the floor
./tidepool workload waves /tmp/waves --full --seed 61921
experiments/phases/phases.py CHECKOUT /tmp/waves            # as root, with perf
```

## How it was counted

- **A phase** is one wave's promotes, or the attaches that follow them 2 to 4 s later. Its times are in ms from when its first request was due. The phases overlap, with each other and with repair.
- **The limit** is when [the floor](../bench/src/main/c/floor.c) answered the phase's last request, on the same machine after each run. It gives each promote and attach one round: 7 datagrams, their syncs, and the fourth answer.
  It has no cipher, state or repair, and spreads its load over all nodes. No system can end before the last request is due, and only in the third wave does the floor need much longer.
- **50%, 90% and last** say when that share of the storage servers had all their answers. The tail runs from the 90% to the last. The history does not name nodes, so they have no such times.
- **The shares of time** run up to the 90%, and are means over the 36 loops or the 32 threads. The kernel's counts, read every 20 ms, give the time on a core and the wait for one. `perf` splits the first into computing and sending, which includes receiving.
  While a loop sleeps, the states of its node's other threads say what for. A busy node also sends from a thread of its own, which is in the CPU figures below and not in the table.
- A loop is **busy** if it ran or waited for a core for over 80% of the tail.

Each figure is the median of three runs, and the limit of six, so shares need not add up to 100. [`results.txt`](../experiments/phases/results.txt) has every run.
The profiler was on in all of them. Runs without it had a p99 of [253 to 364 ms and 676 to 878](cost-of-the-fixes.md).

| phase | build | limit | 50% | 90% | last (range) | last ÷ limit | tail | a request's p50 / p99 | a node's loop, %: computing / sending / on disk / waiting for a core / for the sync thread / for a collection / idle | a caller thread, %: computing / sending / waiting for a core | idle cores | the last 10% of servers: due at; requests each; tries | in the tail: busy node loops; idle cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| promotes 1: 13,843, due over 120 | 0.7.0 | 123 | 116 | 177 | 197 (180 to 200) | 1.6 | 20 | 36 / 100 | 20 / 4 / 8 / 22 / 21 / 1 / 21 | 20 / 13 / 32 | 5 | 108; 1.6; 1.0 | 0; 20 |
| | 0.8.0 | 123 | 168 | 243 | 290 (276 to 345) | 2.4 | 36 | 95 / 175 | 31 / 3 / 4 / 24 / 11 / 3 / 24 | 16 / 12 / 44 | 3 | 106; 1.6; 1.0 | 0; 16 |
| promotes 2: 13,108, due over 125 | 0.7.0 | 128 | 134 | 203 | 230 (205 to 285) | 1.8 | 27 | 65 / 131 | 24 / 4 / 6 / 22 / 12 / 2 / 28 | 17 / 14 / 40 | 5 | 108; 1.6; 1.0 | 2; 13 |
| | 0.8.0 | 128 | 263 | 452 | 573 (470 to 791) | 4.5 | 122 | 180 / 434 | 30 / 3 / 4 / 39 / 6 / 4 / 14 | 15 / 8 / 53 | 5 | 103; 1.6; 1.2 | 11; 6 |
| promotes 3: 25,719, due over 124 | 0.7.0 | 197 | 215 | 341 | 412 (394 to 432) | 2.1 | 63 | 142 / 294 | 22 / 4 / 7 / 21 / 14 / 3 / 29 | 18 / 15 / 40 | 5 | 105; 2.2; 1.0 | 2; 12 |
| | 0.8.0 | 197 | 407 | 835 | 1,120 (1,013 to 1,395) | 5.7 | 264 | 341 / 883 | 31 / 3 / 3 / 37 / 7 / 4 / 17 | 15 / 11 / 47 | 5 | 107; 2.2; 1.9 | 21; 6 |
| promotes 4: 7,330, due over 158 | 0.7.0 | 160 | 97 | 159 | 183 (176 to 185) | 1.1 | 26 | 12 / 50 | 24 / 4 / 24 / 16 / 17 / 1 / 14 | 14 / 10 / 14 | 7 | 151; 1.3; 1.0 | 0; 18 |
| | 0.8.0 | 160 | 159 | 248 | 321 (223 to 380) | 2.0 | 73 | 70 / 170 | 28 / 2 / 4 / 25 / 11 / 4 / 26 | 15 / 9 / 40 | 6 | 141; 1.3; 1.0 | 7; 6 |
| attaches 1: 13,843, due over 2,105 | 0.7.0 | 2,106 | 1,193 | 1,910 | 2,112 (2,110 to 2,121) | 1.0 | 203 | 14 / 128 | 36 / 5 / 11 / 18 / 11 / 2 / 15 | 9 / 6 / 21 | 7 | 1,974; 1.5; 1.0 | 0; 9 |
| | 0.8.0 | 2,106 | 1,243 | 2,083 | 2,205 (2,114 to 2,410) | 1.0 | 147 | 83 / 555 | 36 / 4 / 5 / 37 / 6 / 2 / 7 | 11 / 6 / 41 | 5 | 1,939; 1.7; 1.0 | 3; 8 |
| attaches 2: 13,108, due over 2,116 | 0.7.0 | 2,118 | 1,187 | 1,904 | 2,146 (2,142 to 2,149) | 1.0 | 242 | 8 / 239 | 22 / 5 / 20 / 10 / 17 / 1 / 23 | 9 / 8 / 14 | 10 | 1,979; 1.5; 1.0 | 0; 9 |
| | 0.8.0 | 2,118 | 1,653 | 2,414 | 3,183 (2,212 to 3,747) | 1.5 | 769 | 510 / 1,038 | 31 / 3 / 6 / 33 / 8 / 3 / 13 | 13 / 8 / 42 | 6 | 1,926; 1.7; 1.1 | 32; 6 |
| attaches 3: 25,719, due over 2,116 | 0.7.0 | 2,118 | 1,292 | 1,930 | 2,124 (2,124 to 2,131) | 1.0 | 194 | 12 / 67 | 25 / 5 / 24 / 17 / 16 / 2 / 8 | 11 / 8 / 21 | 8 | 1,987; 2.0; 1.0 | 0; 9 |
| | 0.8.0 | 2,118 | 1,834 | 2,687 | 4,830 (2,372 to 6,102) | 2.3 | 2,143 | 410 / 1,400 | 30 / 3 / 2 / 52 / 3 / 3 / 6 | 12 / 7 / 49 | 6 | 1,878; 2.3; 1.1 | 0; 13 |
| attaches 4: 7,330, due over 2,127 | 0.7.0 | 2,128 | 1,131 | 1,889 | 2,129 (2,129 to 2,131) | 1.0 | 241 | 5 / 24 | 20 / 5 / 24 / 7 / 17 / 1 / 24 | 6 / 6 / 6 | 13 | 1,976; 1.3; 1.0 | 0; 18 |
| | 0.8.0 | 2,128 | 1,258 | 1,931 | 2,357 (2,129 to 4,000) | 1.1 | 442 | 64 / 927 | 30 / 3 / 7 / 39 / 8 / 3 / 9 | 11 / 6 / 39 | 6 | 1,976; 1.3; 1.0 | 0; 16 |

## Why the last were last

**More work, in every wave.** The last servers' requests were due near the wave's end, and they had more of them: in the third wave 2.2 each, where the mean is 1.5.

**A fault, which puts the work on few nodes.** In all six runs, the four busiest nodes of the third wave were in the zone of the lost rack. We infer the cause from [placement](../docs/placement.md), which keeps a cell near its copies.

**Waiting for others, on 0.8.0.** In the third wave's tail 21 node loops were still busy, against 2 on 0.7.0, and the last requests took 1.9 tries.

**Not a slower machine.** All share the same cores. Up to the 90% the host took at most 1 of them in the runs of 0.7.0, and at most 4 in those of 0.8.0.

**One tail is not explained.** In two runs of 0.8.0, the last attach of the third wave ended 2.1 and 3.2 s after the 90%. No node loop was busy over that time, and 13 and 18 cores were idle.
So those few requests were not short of CPU for most of it. We did not measure what they waited for.

## What the fixes added

These figures are all CPU from the start of the third wave to its last answer, over its 25,719 promotes. They include the attaches and the repair of that time, of which a longer wave holds more.

- **The nodes went from 240 µs a promote to 813, and the callers from 158 to 327.** Datagrams went from 17.7 to 31.3.
- **The proofs' own code takes 113 µs on the nodes, and SHA-256 another 8.** That is a fifth of the nodes' rise. It counts stacks with a class that makes or checks a signed word, so code that was inlined elsewhere is missed.
- The rest of the rise is spread out. On the nodes, the other Java code went from 110 µs to 331, the kernel's network from 62 to 133, and the JVM itself from 20 to 75.
  Repair went from 9 to 54, the kernel's disk work from 9 to 24, and the rest of the kernel from 17 to 60.

We had guessed that signing and checking were most of the cost, and they are not. We now infer that most of it is the [third round trip](bugs/rogue-holder-grants-twice.md#cost) that proofs give most writes, and the retries of a longer queue.
That is not measured: no run had 0.8.0 with its proofs off.

## What stands in the way of twice the limit

On 0.8.0 the first three waves of promotes miss it, the fourth is at it, and the third wave's attaches miss it in two runs. For the third wave, twice the limit is 394 ms.

1. **One thread's work.** The busiest node's loop ran for 804 ms in that wave (725 to 917), and the median loop for 278. On 0.7.0 they ran for 233 and 66. A loop is one thread, so even on a core of its own, that work takes twice the time allowed.
2. **All the work.** In 394 ms, 32 cores have 490 µs for each promote. Nodes and callers used 1,140 (1,037 to 1,411), and 400 on 0.7.0. Without the proofs' own code they would still use about 1,000.
3. **Cores that idle while threads wait.** Up to the 90%, 5 cores were idle on both builds, while on 0.8.0 a node's loop waited for a core 37% of the time, and a caller 47%. [Earlier runs](node-in-a-wave.md#a-second-look) saw this too. Its cause was not measured here.

The disk is not in the way: a node's loop slept on it for 3% of that time.
