# A cheaper client

In 0.4.0 a promote cost its client 230 to 285 µs, and on one machine nearly all of a wave's wait passed before the request was sent.
The aim was 100 µs. **It is missed**: the client's loops now take about 130 µs, and the load generator as a whole about 175.
Over half of the loops' time is the kernel's, and the protocol's own code takes under a quarter.

Unless a row says otherwise, the figures are from 9 nodes and the load generator on 6 cores of a shared virtual machine, whose speed
drifted by a third between runs. Compare only figures that stand side by side.

## Where the time goes

Both profiles are async-profiler's, of the loops alone. They are of different work, so compare the shares.

| share of the loops' time, % | 0.4.0: 20,000 promotes at once | now: waves with their attaches |
| --- | --- | --- |
| the kernel | 37 | 53 |
| the cipher and the rest of `transport` | 33 | 19 |
| `rpc` and the maps | 9 | 6 |
| `driver`, `volumes`, `cell`, `consensus`, `wire` and `client` | 16 | 17 |
| the load generator's own code | 5 | 5 |

With huge pages the kernel's share is 61%.

**The floor.** A promote sends 9.5 datagrams and receives as many. On loopback the sender also pays for the delivery, so a send takes about 5 µs
and a receive 1.2. With the cipher that makes about 66 µs before any Java runs.

The Java part is not computation: [a warm loop](fewer-rounds.md) does it in 3 µs. Each of 40,000 clients is out of the cache when its promote
comes, and a miss costs about 0.4 µs on this machine. No method of ours now takes more than 3% of the loops' time.

## What changed

| change | its own gain |
| --- | --- |
| `LongMap` in place of boxed maps for exchanges, proposers, held decisions and reported queues | `rpc` with its maps went from 9% to 6% of a total that itself shrank |
| Timers' deadlines in an array, so that a cancel reads no cold entries | 4.8 µs to 0.9 for an operation |
| Open tickets in a linked list | 2.3 µs to 0.7 |
| Replay works out a server's damaged links once for each change of the faults | 3.4 µs to 0.9. Only the load generator gains |
| A promote is repeated only after three times what its slowest reply took | Tries for a promote went from 1.03 to 1.10 down to 1.01 to 1.02, together with the cheaper nodes. Its own effect on the p99 was within the noise |
| The rehearsal meets a reported queue and a moved cell, and rare replies have a method of their own | The first wave no longer throws away the compiled code of `Rpc.heard` and `Party.deliver` |

The first four are read from profiles of different runs. The largest gains are not on this page: they are the transport's cipher and batched system
calls, and an attach that [needs no look-up](bars.md).

All of it together, with the cheaper nodes, for 20,000 promotes at once. Each column has three seeds, played in turns with the same JVM flags:

| | 0.4.0 | now |
| --- | --- | --- |
| the loops' CPU for a promote, µs | 190, 191, 138 | 130, 104, 135 |
| the whole load generator's | 274, 266, 194 | 193, 138, 190 |
| p99, ms | 2,137, 2,110, 1,495 | 1,394, 1,081, 1,309 |

The third seed shows almost no gain in CPU. We take that for the host's drift, since the nodes of 0.4.0 were a third cheaper in that run too.

On a quiet 32-core machine, one trimmed run of `waves` at full size had a p50 of 30 ms and a p99 of 319, of which 297 passed before sending.
The load generator took 169 µs for a promote and the nodes 295, so the largest wave needed 12 s of CPU. The longest of the returning rack's checks took 80 ms.
That was at `50e013b`, before the last changes to the node and the client.

Nothing else got slower. These are the p50 and p99 in ms of 300 promotes a second, in three pairs of runs at `257ed8d`:

| | 0.4.0 | now |
| --- | --- | --- |
| calm | 2.1 to 2.7; 5 to 6 | 1.8 to 2.2; 3 to 4 |
| 5% loss each way | 2.2 to 2.4; 5 to 7 | 1.6 to 2.0; 4 to 6 |
| 20% loss each way | 2.8 to 2.9; 309, 311, 312 | 1.8 to 2.2; 307, 353, 310 |
| a paused member | 2.8 to 3.8; 27 to 42 | 1.4 to 2.0; 2 to 4 |
| both copies at once | 2.7 to 3.1; 7 | 1.6 to 2.5; 4 to 6 |

At 20% loss the p99 is the 250 ms that a promote waits when fewer than three members have replied. It cannot tell that from a wave's queues.

## The load generator's settings gained nothing that we kept

**We guessed wrong about the compiler.** On 6 cores the optimizing compiler took a third of the load generator's CPU in a wave, and leaving
it out cut the p99 from 2,706 to 2,378 ms. That change was made, and then undone. On the quiet 32-core machine, with 36 nodes and six waves of 25,000 in each run:

| three runs each, in turns | the loops' µs for a promote | p99, ms |
| --- | --- | --- |
| ZGC, and the optimizing compiler | 160, 166, 126 | 467, 407, 536 |
| ZGC, and only the quick compiler | 203, 167, 183 | 644, 566, 487 |
| the parallel collector with huge pages, and only the quick compiler | 158, 172, 150 | 633, 524, 619 |

The verifier did not start for the first row's runs, through a mistake in their flags. Every other history on this page was verified.

Compiling at a fifth of the usual thresholds showed no gain: 157, 178 and 196 µs against 193, 138 and 190.

With the optimizing compiler, the parallel collector and huge pages won three pairs on 6 cores: 1,377, 1,514 and 1,350 ms against 1,536, 1,615 and 1,413.
It stays off, since a long replay would fill the young generation, and the pause would count as Tidepool's wait. For a short one:

```sh
export TIDEPOOL_JAVA_OPTS="-XX:-UseZGC -XX:+UseParallelGC -XX:InitialRAMPercentage=12 -XX:NewRatio=1 -XX:+UseTransparentHugePages"
```

So replay has the flags of 0.4.0, and all of the gain above but that for the links reaches real clients and the agent.

## Fewer datagrams

Variants took turns from one wave to the next, in one cluster. The figures are medians of the waves' p99s in ms, with their quartiles.

| tried | with | without | verdict |
| --- | --- | --- | --- |
| Five votes once a member reports a queue: 17 waves of 4,000 primaries each way | 105 (93 to 153) | 123 (98 to 152) | Deleted. `6ddb7fe` still has it |
| The same on the 32-core machine: 11 and 12 waves of 25,000 | 421 | 442 | |
| Five votes also when the first phase took over 20 ms | 129 (107 to 180) | 123 (98 to 152) | Not kept |
| Holding an attach's decision for about a second if it met a queue: 15 waves each way | 123 (83 to 160) | 120 (66 to 170) | Not kept. [The patch](../experiments/client-path/hold-attach-decisions.patch) |

Five votes saved up to 5% of the datagrams, and its lead is well within the spread of the waves. Cheap nodes seldom report a queue. It cost 60 lines
and a second listening phase, and at 20% loss five members give a quorum 41% of the time where seven give one 78% of the time. It may pay again where one node is the bottleneck.

A client cannot know of a wave before its first reply, so asking fewer members in the first phase would slow every lossy promote. It was not tried again.

**The lifted ballot stays.** Five seconds after a power cut of all nodes, on overloaded cores, 2,000 promotes had a p99 of 1.5, 1.5, 4.4 and 2.1 s with it, and of
3.4, 4.1, 1.6 and 2.5 s without. It won three pairs of four, and saves one round trip of three. Those runs were made before rebooted seats counted only in a quorum of five.

## Why the path was not flattened

For 0.7.0 we profiled the loops again, in waves of 4,000 promotes on 10 nodes and five cores. A promote took them about 120 µs.

| | share of the loops' time, % |
| --- | ---: |
| sending, which on loopback includes the delivery | 33 |
| sleeping and waking | 12 |
| receiving | 7 |
| the cipher, and random numbers from the kernel | about 8 |
| the rest of `transport` | about 9 |
| everything from `TidepoolClient` to `Rpc` | about 26 |
| the load generator's own code | about 5 |

No part of the 26% takes over 3%: counting replies takes 2.3, and decoding them 2.7. No place makes over 7% of the allocated bytes.
A rewrite that halved it would save 15 µs of a promote's 330 to 390, so we did not make one. That is an estimate, and no such path was timed.
A datagram costs both ends more than that, so the larger gain is in the primary's second round trip, which stays.

More patience with a wave's late replies, up to 250 ms, was tried again too. In two series the p99 went from 142 ms to 124 and from 162 to 138, well within the spread, and the datagrams fell by 1%.

## Not tried

More loops for the load generator, its collector and fewer votes were [taken up again](full-machine.md), and kept. These were not:

- Keeping a phase's first three replies undecoded until the fourth. It would save about 4 µs.
- Dropping a late reply before it is opened. The slowest members' replies are the ones that report queues.
