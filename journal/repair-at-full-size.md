# Repair at full size

## The problem

At 2,000,000 volumes on 126 nodes, [passes over the rows took 2 to 3.6 of the nodes' 18 cores](full-size-cases.md), and a swap cost 2.3 to 6 ms.

## Passes

Each change among the nodes has every node judge all its rows, which is 14,000,000 in all. The floor is one cache miss and seven seats read, or about 0.15 µs a row. Decoding the seats and judging them cost 2 µs.

But rows differ mostly in which nodes have the seats, and hardly in the condition of those nodes. So a pass gives each kind of seat a number, and rows with the same seven numbers share one judgement.
A row then cost 0.6 to 0.8 µs, in one noisy timing of 200,000 rows with a zone silent. A test compares it with the plain one on random views.

We did not build an index from nodes to cells. It would add about 40 bytes to a replica of 230, and a silent zone touches most rows anyway.

## Swaps

A swap is 16 steps, which take about 0.15 ms in all. A batch costs about 0.25 ms more for its two datagrams and its sync. Both are estimates from profiles.
Among 126 nodes a group of 64 cells gave each batch two or three steps, so batches were most of the cost. The rest of the profile is flat.

| change | what it gains by itself |
| --- | --- |
| A group has 64 cells for every 16 nodes, up to 512 | With 64 simulated nodes, 3.1 messages a swap for 5.0. The 10,000 seats took 4.75 s, not 4.25 |
| Moves for shards with the same first member are sent in one turn, and share datagrams | Not measured. By arithmetic, 0.6 datagrams a move for 4 |
| An offer says that the catalog has named the cell | The newcomer's look-up is gone |

With all three, we ran `six-deaths` once on 32 cores, with seed 4101. The host was starved: its cores waited 2,359 s in all. The earlier run was on another host, and other work on repair lies between the two.

| | earlier | now |
| --- | --- | --- |
| Cells short at the fourth death | 44,000 | none |
| Cells with four members or fewer, at each look, 8 s apart | up to 10 | none |
| Cells short at the end | 82,000 | 1 |
| Swaps a second | 2,600 to 7,000 | 13,000 after the first deaths, and 5,000 to 7,000 after the others |
| CPU a swap, ms | 2.3 to 6 | about 1.4, and then 2 to 3 |
| Datagrams a swap, less the idle rate | | 4 to 5 while the first deaths were mended, and about 10 over the whole run |

Every call was answered, and verified. With 100,000 volumes on 36 nodes and four shared cores, one pair of runs showed **no gain**: the same CPU, 7% fewer datagrams, and the first deaths were mended later.

## Ten times the seats

Twelve real nodes in one zone shared six cores, with no clients. Two died, 30 s apart, and each column has both deaths of one run. Costs are for a seat, less the idle rate.
They include scrapes of the metrics twice a second, and for the second death a profiler on three nodes.

| | 5,000 seats a node | 50,000 |
| --- | --- | --- |
| Whole after, s | 3.8, 3.8 | 10.1, 9.6 |
| CPU until then, ms | 0.68, 0.82 | 0.62, 0.54 |
| CPU in 30 s, which has the catalog's moves too, ms | 0.89, 1.00 | 0.71, 0.61 |
| Datagrams in 30 s | 2.5, 2.5 | 2.4, 2.4 |
| Bytes written in 30 s | 5,700, 5,800 | 9,100, 8,800 |

So a seat costs no more CPU or datagrams on the larger node, and about 1.55 times the bytes. The catalog was made for about twice the volumes, and one with more shards shares fewer writes.
In the larger run's profile, members' steps took 10% of the CPU, drivers about 13%, syncs 13%, and repair's passes 5%. The census behind the metrics took 16%.

## A large zone's return

In one run of `zone-power` at 2,000,000 volumes on 32 cores, with seed 4102, every call that was due 15 to 25 s after the boot was answered. But 18 from the waves failed or ended unknown, and the zone had not rejoined when the run ended.

We profiled nine nodes of 233,000 seats during their rejoin. Asking and counting answers took 34% of all CPU, answering 17%, the collector 9% and repair's passes 8%.
We took most of that for cache misses. But [an unboxed map and prefetched rows](../experiments/repair/rejoin-cache-misses.patch) saved only 8% and 6% of the first two, in one pair of runs on a busy machine. The zone was whole no sooner, so that is only a patch.

## Why there are still three batchers

We read `Courier`, repair's `Link` and the watch's `Link` with a view to merging them. They share only the rule of one message at a time.
The first repeats a message until a deadline. The second never repeats one, since it times each answer and makes its steps anew. The third sends a set, and keeps its exchange open for notices. We did not merge them.

## What is left

- Among 2,800 nodes a driver has two cells, so [a seat still costs 25.6 datagrams](lanes.md). Cells that share no message cannot reach 8: by our count even a chain through four members and the newcomer, and back, takes 8, and telling the other six makes 14.
- Passes were still 6% of the nodes' CPU after the first deaths, and 16% after the others. A quarter of that works out where each cell belongs.
- Each write of a shard still has its own rounds, and logs the whole shard.
