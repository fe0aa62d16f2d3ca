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

## What is left

- Among 2,800 nodes a driver has two cells, so [a seat still costs 25.6 datagrams](lanes.md).
- Passes were still 6% of the nodes' CPU after the first deaths, and 16% after the others. A quarter of that works out where each cell belongs.
- Each write of a shard still has its own rounds, and logs the whole shard.
