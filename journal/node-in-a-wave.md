# What a node does during a wave

## The problem

In `waves`, 0.6.0 was no quicker than ZooKeeper. The largest wave has 24,351 promotes in 108 ms, so its p99 is about their CPU divided by the cores, less that length.
A promote cost over 500 µs, two thirds of it on nodes, and a third of ZooKeeper's time needs about 275.

We expected to rewrite the path of a request. **But about half of the loops' time in the wave was not spent on requests.** Nodes outside the dead rack's zone sent a fifth as many replies as those
inside it, and yet their loops ran for 135 to 190 ms, against 260 to 420. A profile of a smaller cluster named repair's pass over the rows, with 37% of the loops' time.

## How it was measured

- [`account.py`](../experiments/waves/account.py) plays `waves --full --seed 9601`, cut after 21 s, on 32 AMD EPYC cores, and verifies the history. For the largest wave it shows each kind of thread's CPU and wait for a core,
  and what the nodes compiled, deoptimized and loaded. All figures are of that one seed, with no peer beside them. The two rows of a pair took turns on one machine.
- [`OneHotNode.java`](../experiments/hot-node/OneHotNode.java) sends the same datagrams to several builds in turns, here on three cores of a crowded machine. Compare only figures in one row.
  A fifth of the replies of its kind `failover` are not what it expects, most likely because a lone node cannot check for bars and so defers attaches. Only `promote` and `put` were used.

## The result

| pair | build | promotes' p99, ms | µs a promote | of that, nodes' loops | sync threads |
| --- | --- | --- | --- | --- | --- |
| 1 | d7a735e1, with the first step on syncs | 423, 519, 460 | 551, 683, 584 | 261, 328, 275 | 45, 54, 50 |
| 1 | that, with the optimizing compiler and a larger heap | 655, 336, 360 | 686, 484, 497 | 315, 212, 218 | 52, 37, 41 |
| 2 | 6f5e1221: most of this page, and [fewer members are asked](ask-four.md) | 292, 300, 317 | 389, 420, 403 | 157, 167, 162 | 34, 42, 40 |
| 2 | that, with the optimizing compiler | 271, 289, 277 | 388, 405, 407 | 148, 145, 147 | 34, 36, 38 |
| 3 | **e80f72db: all of this page**, and a fix to repair's ration | **290, 236, 272** | 373, 332, 394 | 142, 128, 151 | 30, 31, 40 |
| 3 | that, with paced turns and syncs | 190, 285, 1,618 | 284, 336, 1,040 | 115, 134, 405 | 20, 31, 59 |

So 275 µs is missed. The pairs were on different machines and include the callers' changes, so they do not show the gain of any one change.

## Each change by itself

**A sync looks only at the files that inotify names.** It used to read the times of every segment twice, and list the folder. These are the sync thread's µs for a request, on the hot node.

| seats | promotes a second | before | now |
| --- | --- | --- | --- |
| 12,000 | 500 | 203 | 142 |
| 330,000 | 500 | 433 | 154 |
| 330,000 | 30,000 | 10.2 | 3.6 |

We wanted a design without inotify. But a hard link from elsewhere changes nothing in the folder, and must be mended before the next reply, so only the kernel can tell of it at a fixed cost.
A node that gets no inotify instance looks at every file, as it does in any doubt. Refusing to start would have turned a limit that other programs share into an outage.

One check is now later. The kernel does not tell of a write through an open mapping or from another host, so each piece of news brings a look at 8 more segments in turn. No test covers those two, or the lack of inotify.

The first step looked at all files after any news. That was simpler, but the node's own notes make news twice a second. Their renewal also read every segment's times three times, which cost 7 to 13 µs a promote and is now under 4.

| other changes | gain |
| --- | --- |
| **Repair's pass works out a row's need once**, with no boxed keys | Alone, on 390,000 rows: from 1.2 to 1.8 µs a row to 0.7 to 1.4 |
| **At a crest that pass samples 6,400 rows a second**, until it finds a cell at risk | It ran at up to 256,000, since being spread over a second is no limit for a large node. Not timed alone. By the cost of a row it is most of the loops' gain. A crest delays such a pass by up to 0.75 s. A fleet's node is as quick as before |
| **A turn's rows are fetched from memory together** | A saturated hot node's loop went from 8.5 µs a request to 7.6. At 30,000 promotes a second, from 8.6 to 8.4 |
| **The drill has a second wave**, which meets repair and loses messages | The closures for a doubted caller were loaded in mid-wave in all six runs before, and in one of twelve after |
| The takeovers' claims are a ring, and no map | Not timed alone |

In the wave a node now compiles 6 or 7 methods, for 6 to 10 µs a promote, and deoptimizes none. Before, it compiled 10 to 15, for 10 to 22 µs.

## The roofline

This is a profile of the hot node at 30,000 promotes a second. Under the profiler a request took 24 µs, and without it 17.

| part | µs a request |
| --- | --- |
| the kernel sends, and on loopback delivers | 6.2 |
| the kernel receives | 1.0 |
| syncs | 3.9 |
| waking threads | 1.5 |
| deriving a stranger's key, opening and sealing | 1.4 |
| look-ups of rows and callers, mostly cache misses | 1.5 |
| collector and compiler | 0.9 |
| all other Java | about 7.5 |

A path from bytes to bytes might halve the last row, which is about 6% of a promote. It was not built.
At 1,000 promotes a second a request costs over 250 µs. Half is the sync, which waits for the disk four times. The rest is two wake-ups of the loop with cold caches. Nothing here changed that rest.

## What did not ship

| tried | result |
| --- | --- |
| [The optimizing compiler for the request path](../experiments/waves/optimize-request-path.patch), with no speculation | A tenth off the loops, which compiling in the wave took back. The p99 was 8% lower, and 36 nodes took 14 s to start, not 11 |
| That compiler for everything | A quarter off a warm loop, but 30 µs a request of compiling in the first wave, and up to twice the CPU at the start |
| That compiler for seven small methods; only the quick compiler | Within the noise |
| A young generation of 128 MiB | Collecting fell from about 14 µs a promote to 9 or less. That is not worth the memory on a fleet's small nodes |
| [Naps of 3 ms, and 8 ms between syncs of 16 votes or more](../experiments/waves/pace-turns-and-syncs.patch) | **Undecided, and the next thing to try.** Its one run on a calm host was the best of all. In the other two the host withheld cores, and in the worst only 15 ran. All three took 20 to 40 s longer in all, which we did not trace. On the hot node it saved a tenth of the CPU and doubled the median wait. `storm` and `rate` were not run |

The threads have only about 25 of the 32 cores during the wave, while most busy loops wait for a core for a third of it or more. We did not find out why.

## A second look

Six more runs of `account.py` showed that those cores are idle, and not taken by the host: 2 to 11 idled while 20 to 80 threads waited for one. That kernel is started with `sched_vcpu_pack`, which we take for the cause. We left it as it is.
The largest cost was that of the lightly loaded nodes, which now [space their turns](spaced-turns.md#a-second-try-for-busier-nodes).

**The quick compiler alone stays.** Those six runs took turns with [the earlier flags](quick-start.md#only-the-quick-compiler). The host was noisier in the first row's.

| | promotes' p99, ms | µs a promote | of that, nodes' loops | seconds to start 36 nodes |
| --- | --- | --- | --- | --- |
| the quick compiler | 294, 306, 307 | 417, 408, 402 | 173, 163, 154 | 8.4, 12.7, 8.2 |
| both, with the optimizing one for HTTP only | 338, 281, 277 | 429, 387, 358 | 167, 144, 138 | 11.9, 10.4, 12.0 |

On the hot node, optimizing the whole request path again took a ninth off a warm loop, for 9 s of CPU at the start and 15 µs a request of compiling in the first wave. Optimizing only the readers, tables and the cipher's glue gained nothing.

**The path from bytes to bytes is still not built.** In a wave of promotes alone, the loops took 73 µs for each: 16 in the kernel, about 7 in the cipher, and 50 in Java. Only the two look-ups that miss the cache had over 1.1.
A request leaves 1.6 KB of garbage, and no place makes over 120 bytes of it. So we removed what stood out, all in one change:

- A batch's callers are fetched from memory together.
- A credential is judged once for a request and not twice, and with no lock.
- A payload is copied by one call into the JVM, and the commonest values are written with no call through an interface.

| the hot node's loop, µs a request | before | after | after, with no `prelink` |
| --- | --- | --- | --- |
| promotes, the mean of 28 waves | 6.6 | 6.3, 6.4 | 6.6 |
| whole failovers, of 16. As before, the lone node did not give every expected reply | 6.3 | 5.7, 5.7 | 6.1 |

`prelink` stays: a reboot takes 0.79 to 0.97 s with it, so there is no room under 0.8 s. We did not time the start again.

## Ten times the seats

The hot node served four waves of 1,000 promotes, at 30,000 a second. The sizes took turns, three times. Memory is the growth of the live heap, from 1,500 seats to 5,000 and from there to 50,000.

| seats | 5,000 | 50,000 |
| --- | --- | --- |
| all CPU for a request, µs | 24.4, 21.7, 20.8 | 20.6, 18.0, 20.8 |
| that, less compiling | 19.8, 17.2, 17.1 | 19.8, 17.3, 20.1 |
| bytes for a replica, with no API | 248 | 245 |
