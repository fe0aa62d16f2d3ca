# A wave on a full machine

## The problem

With a [cheap node](cheap-node.md), [transport](cheap-transport.md) and [client](client-path.md), the promotes' p99 in `waves` on one machine had fallen from 815 ms to 367.
The aim was half of ZooKeeper's 320 to 470. The largest wave has 24,363 promotes in 176 ms, which is more than 32 cores can serve in that time. So its p99 is
the time that the machine needs for the work, less the wave's own length, plus whatever a bad order adds.

Unless a row says otherwise, figures are from [`profile.py`](../experiments/waves/profile.py), on virtual machines with 32 AMD EPYC cores and 36 nodes, with `waves --full --trim --warmup-ms 4000 --seed 11`.
Each is one run, and every history was verified. The same build varied by a fifth between runs. Each table is from a machine of its own.

## The roofline

A promote has about 10 requests and as many replies, since half of them take two rounds and most cells have lost a member.

| for a promote in the largest wave, µs | at first | of that, the kernel | now | of that, the kernel |
| --- | --- | --- | --- | --- |
| the nodes' loops | 224 | 58 | 134 to 156 | 30 to 43 |
| the load generator's loops | 194 | 113 | 126 to 135 | 75 to 83 |
| reply threads | 56 | 51 | 45 to 50 | 43 to 47 |
| sync threads | 39 | 25 | 24 to 27 | 14 to 17 |
| compilers, collectors and the rest | 32 | 11 | 13 to 19 | 4 to 6 |
| all | 545 | 258 | 350 to 387 | 172 to 196 |

The samples never showed over 27.5 busy cores. At 350 µs the wave is then 310 ms of work, and no order of service can give a p99 under about 135 ms.
If Java cost nothing, the kernel's half would take about as long as the wave itself.

## The load generator's own settings

These gain nothing for a real client.

| | its loops, µs a promote | p99, ms | p99 before sending | p99 after |
| --- | --- | --- | --- | --- |
| 16 loops | 194 | 367 | 311 | 338 |
| 32 loops | 178 | 294 | 221 | 240 |
| 24 loops, the parallel collector and huge pages | 150 | 292 | 184 | 271 |

| on another machine | its loops, µs a promote | p99, ms | p99 before sending | p99 after |
| --- | --- | --- | --- | --- |
| 32 loops | 186 | 362 | 109 | 347 |
| **32 loops, the parallel collector and huge pages** | 155, 144 | 307, 256 | 54, 67 | 302, 241 |

So replay has a loop for each core, and the parallel collector. A pause counts as Tidepool's wait, but the young generation is 6% of the machine's memory, and with 128 GB a trimmed storm ends before the first collection.
A long replay does collect. That may be why `rate` sometimes has a high p99 at one step, which we did not trace.
A low priority for its loops only moved the wait to before sending: 176 ms against 172.

## The order of service

The wait had now moved into the 11 nodes of the dead rack's zone. The wave took 415 ms, so a p99 of 240 was possible, but it was 330. A primary's promote stood in each node's one queue
twice, and the second time behind everything that had come since. **A failover's second phase now has a queue of its own, which goes first.** A prototype had found that worse, when the load generator was the bottleneck.

**A promote that has met a queue asks for votes only from the members that promised.** That is 4 requests in place of 6 or 7, and spares the slowest nodes. The others are asked after 40 to 60 ms,
or as soon as a reply is no vote. With no queue reported, or after a repeat, all are asked as before, so a calm, lossy or distant cluster sees no change.

| p99, ms | all are asked | four, once a member reports a queue | four, once the first phase took 20 ms |
| --- | --- | --- | --- |
| one queue | 307, 256 | | 215, 238 |
| votes first, on another machine | 218 | 225, 188; with all 2,000,000 volumes, 162 | 172, 176 |

The last column may be a little better. It was not chosen, since a slow network or a client's own pause would set it off where it saves nothing.

Real runs are too noisy to show each change's own gain, so we also played 1,000 promotes in 150 ms on the simulated nodes of `Crowd`, with one of seven dead. These are the p99s in ms of two or three seeds.

| | no loss | 5% loss each way | 20% |
| --- | --- | --- | --- |
| before | 192, 189, 189 | 251, 258, 299 | 502, 506, 503 |
| votes first | 152, 153 | 329, 290 | 503, 502 |
| four votes | 185, 182 | 253, 243 | 502, 502 |
| both | 127, 126, 127 | 282, 279, 291 | 502, 502, 503 |
| **both, and the second phase is repeated sooner** | 127, 126, 127 | 254, 275, 196 | 502, 502, 503 |

Both changes at first cost something under loss, because a lost accept was repeated only after twice the reported queue, which it no longer stands in. It now ignores that report. With fewer than three
replies it waits as long as its first phase took, and not 250 ms. Waiting less still gave 379 to 400 ms at 20% loss, but would double the accepts whenever a socket is behind.

## Nothing else got slower

[`lone.py`](../experiments/waves/lone.py) plays 500 promotes a second on nine nodes and eight cores. These are the p99s in ms of three pairs of runs.

| | 0.4.0 | now |
| --- | --- | --- |
| calm | 3.7, 10.2, 6.7 | 3.5, 4.6, 2.5 |
| 5% loss each way | 2.9, 5.7, 5.0 | 3.0, 5.8, 2.6 |
| 20% loss each way, with 6,000 promotes in each run | 309, 307, 308 | 301, 294, 295 |
| its p90 | 108, 114, 106 | 60, 60, 60 |
| a paused member | 12, 22, 12 | 3.0, 5.8, 2.3 |
| both copies at once | 9.2, 20, 11 | 7.1, 5.8, 5.0 |

So the 353 ms of [an earlier run](client-path.md) at 20% loss did not come back. A first phase with fewer than three replies still waits 250 ms. It could probe one silent member sooner,
but so would much of a large wave.

## What failed

| tried | result |
| --- | --- |
| A busy node spaces its turns by four times its wait for a core, up to 4 ms. [The patch](../experiments/waves/space-turns-by-wait-for-core.patch) | 307 ms with it and 256 without. With nine nodes on three cores and waves of 400, as on a fleet: 14.6, 12.4 and 11.3 ms with it, and 9.5, 16.3 and 13.1 without |
| Naps of 4 ms from 6,000 packets a second, and 3 ms in clients | 161 ms against 172, and 5% less CPU. But small waves' medians rose from 7 ms to 16, and an even storm is close to that rate |
| Naps of 2 to 5 ms from 12,000 packets a second | 179 ms against 171. At 40,000 puts a second they saved no CPU that we could tell from the noise: a put costs over 800 µs, which fills the machine |
| `SCHED_BATCH` for all threads | 320 ms, against 292 to 302 |
| The optimizing compiler for 16 methods at the top of a node's request path | On a hot node, nothing for promotes, 3 s more CPU at the start, and 51 µs a request of compiling in the first wave |
| The same for all of that path | A quarter off the warm loop, for 7 s at the start and 53 µs in the first wave |
| Only the quick compiler, with no profiling tier | No cheaper in the first wave or in later ones. It saves 2 s at the start, but HTTP needs the other compiler |

At 2,000 promotes a second, which is what a fleet's node gets, a request costs 250 µs and not 17. Half is the loop's wake-ups with cold caches, and half a sync for nearly every vote.

## Left open

In two runs of `zone`, 4 and 12 of some 200,000 checks by the returning zone went unanswered. A third run, with the second's seed, answered all, but 11 took 1 to 3.8 s.
Those were all due 4 to 6 s after the zone's return, when the checks' p99 rose from 15 ms to 388. The cause [was found later](overload.md#a-forecast-of-seconds).

## Not tried

- **Standby members.** A promote needs four replies of seven, so a node with a queue could put off the first phases for which it is the sixth or seventh seat. We estimate an eighth off the wave's work.
  A cell with two dead members among its first five would wait for the whole wave.
- Serving from bytes to bytes. No method of ours takes over 5% of a node's loop, so only a rewrite of the whole path would gain.
- [An archive of classes](cheap-node.md#the-start), for a cheaper start.
