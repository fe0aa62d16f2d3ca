# A cheaper node, with one acceptor

## The problem

A saturated node of 0.4.0 spent 36 to 56 µs on a request, and the aim was 18. The [transport](cheap-transport.md) had about half of that, in the cipher and the
system calls. This page is about the rest: the dispatcher, the permissions, the acceptor, the rows, and the state of the JVM when the first wave comes.

[`OneHotNode.java`](../experiments/hot-node/OneHotNode.java) sends the same sealed datagrams to real nodes of several builds in turns, each on two cores, and checks every reply.
A failover there is all that a member sees of it: the promote, the attach, both decisions and the deposed copy's check, 5.5 requests under credentials.
The machine was a shared virtual one, on which the same build took 14 µs in one hour and 32 in another. **Only figures from one run can be compared.**

The profile of 0.4.0 showed three things that timing promotes alone had hidden.

- **Decisions cost more than prepares and accepts together**: 12% of the CPU, against 5% and 4%. Each decodes the state, applies the value, encodes it and tells a dozen listeners.
- **The quick compiler calls into the JVM to make a closure.** That was 3% by itself, and a decision made over a dozen.
- **The first wave cost two to three times a later one.** The warm-up had never shown a whole node a credential, an attach or a check.

## The result

One run, with the transport's changes too. Each figure is the CPU of all threads for a request, in µs.

| | 0.4.0 | now |
| --- | --- | --- |
| the first wave after the start: 1,500 failovers at 10,000 a second | 48 | 23 |
| of that, compiling | 16 | 2.6 |
| its promotes' p99, ms | 36 | 15 |
| later waves at 20,000 a second, the median of 9 | 26 | 16 |
| 500 failovers a second | 207 | 160 |
| in another run, a lone promote's p50, ms | 1.0, 1.3 | 1.0, 1.4 |
| in another run, garbage for a request, KB | 7.1 | 2.0 |

Seven nodes and the load generator, on four cores in all, also played steady puts. These are the p99 waits in ms of two runs in turns, and include the client's changes.

| puts a second | 0.4.0 | now |
| --- | --- | --- |
| 2,000 | 34, 32 | 15, 20 |
| 3,500 | 364, 1,143 | 26, 16 |
| 5,000 | 2,636, 3,411 | 418, 225 |

The target of 40,000 on 32 cores is 5,000 on four, so by this measure it is missed.

At low rates nearly all of the cost is waking the loop and the sync thread, which nothing here changed.

## Each change by itself

Each row includes those above it, on 0.4.0's transport. The figures are the loop's µs for a request.

| change | failovers, calm host, mean of 45 waves | failovers, busy host, median of 9 | puts on volumes with 64 receipts, busy host, median of 7 |
| --- | --- | --- | --- |
| none | 8.4 | 16.2 | 19.6 |
| `f681083`: numbers are read and written without nested calls | 7.6 | 14.6 | 20.9 |
| `bbec49f`: the dispatcher has arrays, and one writer for all replies | 8.1 | 15.2 | 21.0 |
| `c732a13`: no closures, and a request's row is read once | 7.0 | 13.2 | 18.6 |
| `79f121f`: receipts are kept in arrays | 7.2 | 13.2 | 15.5 |

So the dispatcher's change shows no gain, and the four together take 14 to 21% off the loop.

| against its own parent | the loop's µs | remark |
| --- | --- | --- |
| the quick compiler inlines 55 bytes, not 35 | 6.1 to 5.6 | 80 bytes gained no more, and added 3 s of CPU to the start |
| closures are made by one optimized method | 16.0 to 14.9 on 0.4.0 | None once the acceptor had no closures. It stays for the node's other code |
| a request is decoded at its turn, not on arrival | 5.6 to 5.6 | We expected shorter collections, and saw none. It stays because a refusal now decodes nothing, and repair's batches are decoded within their paced turn |

## Why not from bytes to bytes

A prototype had a second acceptor that worked on the bytes of three usual requests, and gained about a fifth. Making that the only acceptor would mean writing every
action's effect over bytes too, since decisions are the larger cost, while proposers and the simulator's checks need the same rules over values. We removed what
the profile showed and kept the small records. That gained a little less, and leaves 2 KB of garbage for a request, or 4 on a busy volume, so "next to none" is missed.
What remains is flat: no place makes over 90 bytes of a failover's request, and the largest costs are cache misses in the row table and in calls through interfaces.

| tried | result |
| --- | --- |
| The optimizing compiler for the request path, with no speculation | 16% off a warm loop, but 9 s more CPU at the start and 27 µs a request of compiling in the first wave |
| A young generation of 4 MiB, to stay in the cache | Collections took 6.4 µs a request, not 1.7 |

## The warm-up

The drill now plays 240 whole failovers under credentials, and 320 puts, on twelve nodes in memory. Real drivers play it, so it follows the protocol when that changes.

**At first that made the start much slower.** The compiler runs at a low priority. With three nodes on two cores it got no time, and the whole warm-up was interpreted.
Now the warm-up stops every 100 ms until the compiler is idle. Three nodes that started together on two cores, one run each:

| | until all served, s | first wave, µs a request | of that, compiling | its promotes' p99, ms |
| --- | --- | --- | --- | --- |
| no drill | 7.5 | 32 | 9.4 | 28 |
| the drill | 18.3 | 29 | 7.1 | 14 |
| the drill, waiting for the compiler | 10.9 | 24 | 4.2 | 8 |

Each part was then left out in turn. Nine nodes and the load generator on four cores played 1,200 failovers in waves, four times for each row. The last column is the hot node's first wave, three times.

| | promotes' p99, ms | until all served, s | µs a request |
| --- | --- | --- | --- |
| both parts | 23, 42, 21, 19 | 21 to 23 | 28, 26, 33 |
| without the drill | 38, 45, 38, 29 | 17 to 20 | 38, 34, 38 |
| without the rehearsal on loopback | 28, 20, 36, 28 | 16 to 21 | 38, 34, 43 |

The drill won all four pairs. The rehearsal's gain shows in CPU, and is within the noise in the waits. Both stay.

**A node that serves warms up in a tenth of the time.** After a power cut on machines with one core and three nodes, nodes were taken for dead 15 to 25 s after their start,
which is when their warm-ups began together. We inferred that cause, and did not repeat the case for this page.
On seven restarted nodes with four cores, the warm-up now lasted under 30 s, and a node with its compiler used about a quarter of a core meanwhile. A low thread priority was not tried, since a thread that
waits for a core also holds up every collection.

**The warm-up ends with a full collection.** Its garbage filled a third of a small node's old generation, so nodes with the same history would all have
collected it in the same storm. The threshold for collecting on account of loaded classes was raised for the same reason.

## The start

A restarted node took 1.65 s of CPU until it voted, and 2.85 s until it served HTTP. Setting the log up in code, not XML, saved about 0.2 s.
An archive of its classes (`-XX:SharedArchiveFile`) cut the two figures to 0.95 and 1.4 s. It was not built: on Java 17 it needs a training run for each JDK and jar, and 31 MB
in a place that a node may write. It was [built later](quick-start.md).

## A storm that outlasts a wave

While failovers had a queue, other clients' work got 8 places in a turn. In virtual time, seven nodes got promotes at 110% of their capacity for 4 s, and reads at 20%.

| other work gets | reads' p99, ms | reads refused, of 4,000 | promotes' p99, ms | promotes' p99 at 100%, beside reads at 300% |
| --- | --- | --- | --- | --- |
| 8 places | 3,203 | 243 | 1,088 | 615 |
| a whole turn once its oldest request has waited 400 ms | 3,203 | 243 | 1,088 | 686 |
| 16, once failovers have queued for 500 ms | 391 | 0 | 1,273 | 947 |
| **24** | 329 | 0 | 1,266 | 1,206 |
| 32 | 324 | 0 | 1,264 | 1,439 |

The second row was our first design, and did nothing. The reads waited in their clients, which slow down as soon as a node reports a queue, so none ever grew that old in the node.
With promotes at 150%, the reads' p99 was 3.5 s before, 2.2 s with 16 places and 1.0 s with 24. The price is the last column: a flood that meets a long storm now doubles
the promotes' wait. A wave that is over in half a second is served as before.
