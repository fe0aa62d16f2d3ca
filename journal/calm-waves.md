# Taking the pauses and naps out of a wave

## The problem

[Through leaders](time-through-leaders.md), the promotes' p99 in `waves` was 123 to 235 ms, and a quarter of ZooKeeper's is 90. A model did the work and the measuring below.

**The changes took the largest wave from about 290 µs a promote to between 170 and 200 on a quiet host, and the best p99 to 76 ms. But the target is missed.** [Another page](time-through-leaders.md#after-the-work-on-pauses-and-naps) has the runs beside ZooKeeper, of which some are no better than before.

## Each change

These are single runs on 32 cores, with only the volumes that the workload touches, and every history verified. Each group had a machine of its own, whose host had other tenants.
**Like settings differed by half from run to run, so no one change's gain is established.** The CPU of a part is steadier than the p99.
The first group played four waves of 25,000 promotes, and the others the start of seed 7311. [A patch](../experiments/lead/calm-waves.patch) has the switches. A row includes those above it in its group, unless it says otherwise.

| group | change | promotes' p99, ms | a large wave's µs a promote: all / nodes' loops / callers | stolen cores |
| --- | --- | ---: | --- | ---: |
| 1 | As it was | 947 | 654 / 322 / 134 | 10.0 |
| 1 | A young generation of 128 MiB | 415 | 441 / 224 / 104 | 6.6 |
| 1 | A nap counts from the last wake-up | 500 | 425 / 217 / 93 | 5.3 |
| 1 | Naps of 4 ms, and 12 loops of callers for 32 | 289 | 255 / 155 / 55 | 4.9 |
| 1 | Naps of 8 ms that a finished sync ends, not kept | 236 | 286 / 169 / 60 | 4.8 |
| 1 | The fourth row with `TIDEPOOL_OPTIMIZE=1` | 579 | 653 / 243 / 85 | 3.8 |
| 2 | 128 MiB, naps of 8 ms from the wake-up, 16 loops | 99 | 192 / 100 / 47 | 0.1 |
| 2 | Later hedges and spares, a slower pass of repair, and callers that nap. None was kept | 152 | 217 / 118 / 49 | 5.9 |
| 2 | That with the optimizing compiler for 243 methods | 140 | 238 / 102 / 51 | 0.3 |
| 2 | Instead, naps of 3 ms | 124 | 216 / 124 / 45 | 0.2 |
| 3 | Naps of 5 ms, and a young generation of 32 MiB | 132 | 218 / 115 / 49 | 0.6 |
| 3 | 192 MiB that are kept free | 150, 219 | 230 / 128 / 54 and 271 / 158 / 58 | 4.9, 6.7 |
| 3 | That with naps of 3 ms, and later hedges and spares | 89 | 196 / 110 / 43 | 0.4 |
| 4 | What shipped, on the whole workload and under a profiler | 76 | | about 0 |

- **Naps.** A loop napped in full after each spell of work, so one that was four fifths busy had a turn only every five naps. A promote meets five or six turns in a row. With 3 ms the first wave's p50 was 18 ms, against 25 to 49 with 8.
- **The callers' loops** are the load generator's, so this gain is not the product's. With 32 each woke for nearly every packet, and the node that sent it paid. In the first group the nodes' reply threads fell from 30 µs to 11.
- **Collections.** With 32 MiB the largest wave met 21, of up to 30 ms. A node votes in a third of its zone's cells, so one pause reaches the p99.
  With 128 MiB they were rare, but syncs and pings then stalled for over 50 ms, which we put down to longer pauses. So a node has 192 MiB, and collects once 24 are used, except at a crest. The wave then met 0 to 2.
  The JVM has no call for a young collection, so a thread fills the space. That took 0.8 of 32 cores during the attaches, and a node needs 160 MiB more. A fill that has begun can still end in a wave: one later wave met 10 collections.
- **The history** is no longer written at a crest. It took up to 17 µs a promote.

## What failed

- **The optimizing compiler as a default.** With `TIDEPOOL_OPTIMIZE=1` a node took about 50 s more of CPU, and was still compiling 50 s after its start: 220 µs a promote in the wave.
  A [list of the hot methods](../experiments/lead/narrow.directives) with low thresholds took 30 s more, and tripled the time to start and fill the cluster. The loops gained about a sixth, and the compiler took more than that. All other code first runs with slow counters either way.
- **A later first ping.** A secondary does not know that it is in a wave, and pings another member after 40 ms. In a large wave that is half of them.
  With 80 ms, the full-size p99 of seed 7312 was 102 and 106 against 122, and a promote took 3.9 datagrams against 4.3. But a dead anchor then costs as much more, and five of `HedgeTest`'s limits fail with 65 ms. So it is [a patch](../experiments/lead/later-hedge.patch).
- **Syncs twice as far apart as turns** saved no CPU: 14 µs against 13. That is the run with 106.
- **A cheaper sign that a primary can hear.** We found none. Each needs a datagram each way within 250 ms, and a server has about one promote in a wave.
- **Spreading the anchors.** A volume with both copies in one zone has all its members there, so another anchor would be just as busy. We did not build it.

## Attaches after a restart

A member that has started votes for an attach only once it has [pulled the rosters](bars-by-cell.md) of three fellows. It did that when the attach came, so the lean round failed.
It now pulls from all its partners, 10 ms apart, once its first check has ended, and again after 2,048 new seats. The rule is unchanged, so we ran no model.
In `CheapAttachTest`, 15 s after all 48 nodes have restarted, 60 of 60 attaches take one phase, where 27 did. After a power cut it is 60 for 29. We did not time it on real processes.

## The returning rack's checks

Their p99 is still 0.15 to 1.1 s at full size. We first took the 2 s of earlier runs for the callers' patience with a dead anchor, which had that length. But nearly all slow checks now have one try, so they wait in a queue.
They come at 30,000 a second, amid repair's swaps and the returning node's catching up. With few volumes and so little repair, their p99 was 48 ms on a quiet host and 920 on a busy one. We did not find which queue it is.

## One node a machine

The same 63 machines with 4 cores and 507,000 volumes lost a rack twice in each layout. Every history verified.

| nodes on a machine | promotes' p50 / p99, ms | attaches' p99 | datagrams for a promote | with its attach |
| ---: | --- | ---: | ---: | --- |
| 11 | 44 / 187 and 57 / 214 | 180 | 12 | 28 to 31 |
| 1 | 22 / 95 and 22 / 94 | 80 | 8 | 19 |

So the manual now advises one. It costs something when a zone returns: one loop then does all of its machine's catching up, and the returning checks' p99 was 6.5 s against 1.1. A later commit had 158 ms with one node.
