# Where the time of a storm goes, through leaders

**The promotes' p99 is 123 to 235 ms, beside ZooKeeper's 358 to 393 and the floor's 31. That misses the target of a quarter of ZooKeeper's.** CPU holds the largest wave up, and no one part of it stands out. [A later page](slow-promotes.md) traces the slow promotes, and has newer figures.

A model measured `waves` at full size with `TIDEPOOL_LEADERS=1`, on one machine with 32 AMD EPYC cores: 2,000,000 volumes, 36 nodes, and all callers in one process.
The code was that of e6643ce4, less what others landed in its last ten minutes. It took turns with ZooKeeper and 0.8.0 on three new seeds. Every operation was answered, and every history verified.
0.8.0 had a p99 of 666, 850 and 734 in those turns. [The anchor's page](anchor.md#each-change) has each change's gain, and [the last two sections](#after-the-work-on-pauses-and-naps) later measurements.

## The largest wave

Times are in ms from when its first promote was due. The limit is when its last was due, plus the floor's p99, which was measured on the first seed only.
The shares are of promotes and not of machines. The tail runs from the 90% to the last. A loop's times are the kernel's counts up to the 99%, and for the rest it sleeps.

| build | seed | promotes | limit | 50% / 90% / last | last ÷ limit | tail | p50 / p99 | p99 before it is sent | the busiest loop: ran / waited for a core / in all | the 16th busiest | idle / stolen cores |
| --- | --- | ---: | ---: | --- | ---: | ---: | --- | ---: | --- | --- | --- |
| leaders | 83021 | 25,682 | 205 | 163 / 258 / 357 | 1.7 | 99 | 65 / 193 | 32 | 197 / 53 / 360 | 81 / 48 | 8.6 / 2.0 |
| | 83022 | 23,777 | 195 | 140 / 220 / 269 | 1.4 | 49 | 49 / 133 | 36 | 184 / 19 / 316 | 75 / 31 | 8.0 / 0.1 |
| | 83023 | 25,051 | 189 | 143 / 214 / 309 | 1.6 | 95 | 58 / 143 | 28 | 193 / 12 / 311 | 81 / 28 | 8.1 / 0.1 |
| leaders, `TIDEPOOL_OPTIMIZE=1` | 83021 | 25,682 | 205 | 143 / 218 / 264 | 1.3 | 46 | 48 / 113 | 24 | 139 / 17 / 267 | 53 / 37 | 4.1 / 0.1 |
| 0.9.0 without leaders | 83021 | 25,682 | 205 | 380 / 621 / 753 | 3.7 | 132 | 286 / 553 | 192 | 527 / 85 / 726 | 175 / 113 | 5.1 / 0.1 |
| 0.8.0 | 83021 | 25,682 | 205 | 388 / 719 / 887 | 4.3 | 168 | 307 / 697 | 154 | 599 / 153 / 844 | 189 / 323 | 5.5 / 0.5 |
| | 83022 | 23,777 | 195 | 404 / 862 / 1,177 | 6.0 | 315 | 324 / 904 | 203 | 643 / 184 / 923 | 252 / 258 | 3.8 / 0.5 |
| | 83023 | 25,051 | 189 | 380 / 749 / 1,006 | 5.3 | 257 | 304 / 767 | 208 | 669 / 122 / 915 | 232 / 246 | 4.5 / 0.0 |

So the wave ends within twice its limit, but the p99 is four to eight times the floor's. The other waves mostly had a p99 of 40 to 65 ms. Two had 125 and 281, which we did not trace.

This is all CPU during that wave, in µs for each of its promotes. It includes the attaches, repair and other operations of that time. Each cell has the three seeds.

| build | all | nodes' loops | their sync threads | their reply threads | their collectors | callers' loops | datagrams |
| --- | --- | --- | --- | --- | --- | --- | --- |
| leaders | 298, 300, 286 | 145, 155, 144 | 23, 25, 25 | 18, 17, 15 | 12, 10, 14 | 76, 72, 73 | 4.9, 4.9, 4.8 |
| 0.8.0 | 841, 993, 976 | 386, 480, 456 | 52, 54, 58 | 71, 74, 79 | 35, 38, 40 | 259, 297, 309 | 24, 27, 29 |

An earlier profile of the busiest third of the loops had 68 µs a promote. Of that, 11 were the leader's own code and its reply, 15 the anchor's rounds, 9 the followers' votes, 5 repair, and 22 reading and sending. The kernel had 10 of those.
No method had more than 2 by itself. We did not split a loop's sleep into naps and waits for the disk.

## Why the last were last

**More work.** The third of the nodes that share the lost rack's zone do about twice the work of the others. The busiest ran for 184 to 197 ms, and the wave is due over 158 to 174.
**Not retries:** a promote took 1.00 tries. The host took two cores in the worst run.

## What stands in the way

1. **All the work.** While the wave is due, 32 cores have about 210 µs for each promote, and 290 are used. A quarter of that is the callers', which on a fleet have cores of their own.
2. **The busiest loop,** which is one thread of code from the quick compiler. The optimizing one took it from 197 ms to 139, but then compiled for 84 µs a promote in the wave. A warm-up that leaves nothing to compile is the next thing to try.
3. **The ping before a primary's promote.** One run without it had a p99 of 99 ms, against 129. It keeps a deaf primary from winning, so it needs a cheaper form.
4. **Naps.** Even small waves have a p50 of over 20 ms, since each hop can wait 8 ms. One run with 3 ms gained nothing while the cores were full. They alone would use up most of an eighth of ZooKeeper's time.

**The returning rack's checks are worse than on 0.8.0,** and we do not know why. They meet the storm's decisions, repair's moves and the returning node's catching up.

## After the work on pauses and naps

After [these changes](calm-waves.md), `waves` was played with all defaults and the seeds 91041 to 91043. They were played twice, on two machines and at commits a quarter of an hour apart.
Every operation was answered, and the verifier found no wrong answer. The method is [the manual's](benchmarks-to-0.9.0.md#through-leaders), and waits are in ms.

| `waves` | at d20cdfcb | ZooKeeper beside it | at e008b9bd | ZooKeeper beside it |
| --- | --- | --- | --- | --- |
| **the promotes' p99** | **182, 86, 122** | 395, 376, 359 | **337, 157, 242** | 380, 449, 446 |
| that p99 ÷ ZooKeeper's | 0.46, 0.23, 0.34 | | 0.89, 0.35, 0.54 | |
| their p50 | 32, 26, 24 | 76, 109, 90 | 50, 40, 36 | 93, 108, 90 |
| their longest wait | 240, 125, 168 | 406, 396, 377 | 415, 189, 359 | 392, 459, 484 |
| the attaches' p99 | 227, 204, 210 | | 346, 217, 627 | |
| the checks' p99 | 417, 84, 105 | | 1,114, 151, 212 | |
| the longest wait of any operation | 4,494, 1,100, 3,976 | | 3,937, 6,101, 4,583 | |
| seconds that all cores together waited for the host | 152, 3, 8 | 3, 0, 0 | 149, 41, 234 | 1, 1, 4 |

**The target, a quarter of ZooKeeper's p99, is met in one run of six.** The aim of an eighth is met in none. The floor had 27, 27 and 36 beside e008b9bd.

This is the largest wave of those six runs. The columns are as above, and the limit has each seed's own floor.

| commit | seed | promotes | limit | 50% / 90% / last | last ÷ limit | tail | p50 / p99 | p99 before it is sent | the busiest loop: ran / waited for a core / in all | the 16th busiest | idle / stolen cores |
| --- | --- | ---: | ---: | --- | ---: | ---: | --- | ---: | --- | --- | --- |
| d20cdfcb | 91041 | 24,073 | 186 | 148 / 232 / 343 | 1.8 | 111 | 59 / 197 | 53 | 190 / 37 / 338 | 114 / 61 | 6.4 / 1.0 |
| | 91042 | 24,982 | 153 | 110 / 168 / 197 | 1.3 | 29 | 43 / 92 | 64 | 180 / 15 / 224 | 85 / 33 | 6.6 / 0.0 |
| | 91043 | 25,205 | 221 | 126 / 203 / 223 | 1.0 | 20 | 26 / 99 | 7 | 137 / 27 / 258 | 70 / 43 | 9.0 / 0.1 |
| e008b9bd | 91041 | 24,073 | 186 | 212 / 390 / 502 | 2.7 | 112 | 124 / 364 | 263 | 258 / 57 / 483 | 163 / 98 | 6.0 / 1.9 |
| | 91042 | 24,982 | 153 | 137 / 211 / 267 | 1.7 | 56 | 65 / 164 | 67 | 197 / 50 / 287 | 98 / 75 | 6.7 / 0.1 |
| | 91043 | 25,205 | 221 | 124 / 207 / 263 | 1.2 | 56 | 30 / 93 | 53 | 138 / 34 / 270 | 77 / 50 | 8.4 / 0.9 |

| µs for each promote | all | nodes' loops | their sync threads | their reply threads | their compilers | callers' loops | datagrams |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d20cdfcb | 335, 221, 214 | 184, 136, 120 | 32, 23, 26 | 11, 9, 10 | 38, 4, under 2 | 57, 43, 48 | 5.1, 4.5, 4.5 |
| e008b9bd | 463, 278, 227 | 257, 161, 128 | 41, 31, 26 | 14, 12, 10 | 51, 7, 2 | 77, 55, 50 | 5.8, 5.1, 4.5 |

Counters in earlier runs split a promote's wait. With naps of 3 ms and a p50 of 37, a ping took 5 ms on average and a lean round 22, of which a node's two syncs took under 5. So a promote mostly waits for turns of busy loops, and not for disks.

**What stood in the way then:**

1. **The second wave.** It was the worst in both runs of seeds 91041 and 91043, though in the latter it had only 9,486 promotes. It comes about when the lost node is declared dead and the first attaches are due. Where it was the largest, the nodes compiled for 38 to 51 µs a promote.
   One more run of seed 91041 at d20cdfcb logged the compilers, and did not repeat that. Its nodes compiled under three methods each and threw none away, and the wave still had a p99 of 140 on a busy host. So the cause is not known.
2. **All the work.** While the wave is due, 32 cores have 160 to 235 µs for each promote. The profile of the loops is flat, and the optimizing compiler [costs more than it gains](calm-waves.md#what-failed).
3. **The hedge's pings,** which begin when the waits pass 40 ms, and so add work to the slowest waves. A run with later ones had 3.9 datagrams a promote, against 4.3.
4. **The host.** The three runs in which the cores waited for it longest had the three highest p99s.

## After the later changes to leaders

This is the largest wave of the three runs at ae61eb14 in [the manual](benchmarks-to-0.9.0.md#through-leaders), whose p99 was 0.61 to 0.67 of ZooKeeper's. The floor was not run, so there is no limit.
ZooKeeper's turns were played from 8be0a7ba.

| seed | promotes | last due | 50% / 90% / last | tail | p50 / p99 | p99 before it is sent | the busiest loop: ran / waited for a core / in all | the 16th busiest | idle / stolen cores |
| --- | ---: | ---: | --- | ---: | --- | ---: | --- | --- | --- |
| 92711 | 25,655 | 159 | 148 / 254 / 394 | 140 | 56 / 240 | 65 | 307 / 23 / 384 | 121 / 61 | 6.2 / 0.0 |
| 92712 | 24,654 | 138 | 155 / 287 / 377 | 90 | 76 / 261 | 130 | 248 / 64 / 370 | 123 / 98 | 7.4 / 0.4 |
| 92713 | 24,706 | 104 | 153 / 295 / 396 | 101 | 90 / 314 | 155 | 266 / 39 / 425 | 132 / 56 | 7.7 / 0.6 |

| µs for each promote | all | nodes' loops | their sync threads | their reply threads | their compilers | callers' loops | datagrams |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ae61eb14 | 359, 354, 385 | 220, 202, 227 | 38, 39, 46 | 12, 16, 17 | 6, 4, 3 | 62, 73, 78 | 5.6, 6.4, 6.7 |

The largest wave was the worst in each run. The others had a p99 of 24 to 120 ms.

**A promote cost more than in five of the six runs above, and we do not know why.** The host took no core from the first run's wave, and the nodes hardly compiled.
The seeds and the machine differ too, and two of these waves are due in less time than most of those. So these runs neither show nor rule out that the code became slower. The two commits were [then played in turns](#both-commits-in-turns).

The longest wait of each run was a check's, of 4.1 s. We did not trace it.

## Both commits in turns

The two commits played full-size `waves` on one machine of 32 cores, in the order of the rows. Every operation was answered, and every history verified. Waits are in ms, and the last three columns are of the largest wave.

| seed | commit | the promotes' p50 / p99 / longest | seconds that all cores waited for the host | datagrams a promote | µs a promote | stolen cores |
| --- | --- | --- | ---: | ---: | ---: | ---: |
| 92711 | d20cdfcb | 27 / 311 / 354 | 26 | 6.2 | 368 | 0.1 |
| | ae61eb14 | 69 / 480 / 563 | 364 | 7.8 | 513 | 4.3 |
| 92712 | d20cdfcb | 33 / 247 / 284 | 27 | 6.4 | 350 | 0.9 |
| | ae61eb14 | 33 / 506 / 598 | 60 | 9.1 | 649 | 1.0 |
| 92713 | d20cdfcb | 24 / 287 / 343 | 8 | 7.1 | 391 | 0.3 |
| | ae61eb14 | 26 / 228 / 270 | 14 | 5.8 | 329 | 0.3 |

**The earlier commit does not repeat its p99 of 86 to 182.** Here it is about as slow as ae61eb14 was in the manual's runs, so the seeds or the machine are enough to explain that gap.

**Whether the later commit is slower still is not settled.** It lost two pairs, and won the one with the calmest host. Its first run had a very busy host.
Its 506 is not explained. The host took about as much from that wave as from its pair's, but the nodes collected 14 times in it, against 4. That seed had given 243 at the same commit.

Judged by the files that they change, these commits between the two touch the path of a promote. None was timed alone.

- 5721fc88 changes a leader's repeats, and when a caller leaves a leader.
- 5b377344 changes the callers' limiter.
- 30510edd lets a promote pass the writes that wait for a hot volume.
- be1097ed asks two more members at a request's second look.
- b5835d1c changes when an overloaded caller is told to retry.
- c6b18e6c changes the pacer, the dispatcher, a leader's intake and the anchors' rounds.
