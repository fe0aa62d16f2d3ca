# Cheaper swaps

## The problem

In a large fleet a replaced seat cost about 32 datagrams, and the aim was 8. On busy cores, no pace could both end a repair in 10 s and spare the clients:
`CrowdingTest`'s cores were 60% busy before a death, and 90 to 97% during its repair.

## Where the cost is

We profiled three of 12 real nodes on four cores, for 10 s from the first and the second death of 5,000 seats. That was 1.9 and 2.1 ms of CPU and 5.8 and 6.6 datagrams a seat, with the profiler and the idle traffic.

| part | share of the CPU |
| --- | --- |
| The JIT compiler | 38%, 29% |
| The event loop | 40%, 49% |
| Of all that, members taking the steps | 5%, 4% |
| Of all that, answering look-ups in the catalog | 1%, 4% |
| Syncs | 11%, 11% |

So the steps themselves are cheap, and the rest is flat. The look-ups were a surprise: each newcomer asked the catalog about each cell at once, for its index of names, outside any pace.

## What was built

- **Ask four.** A cell with six healthy members asks the driver and three others. Each driver prefers the same nodes for all its cells, unless they are slow. It asks the rest if those fail, or after 200 ms. An unsent request is a lost one, so no rule changes.
- **No state for voters.** A member that has voted gets 15 bytes in place of about 165: the cell, the slot and a checksum. It applies its own vote, and takes the result only if the checksum fits. Otherwise it is sent the state. This needs level 5.
- **The index of names waits** until the node's cells are mended and no storm is on. Its gain was not measured by itself.

These are simulated: 18 nodes on 6 cores serve 1,600 requests a second, whose p99 is 8 ms, and a node of 5,000 seats dies. The ranges are of four seeds.

| | bytes of requests a swap | whole, s | clients' p99, ms |
| --- | --- | --- | --- |
| All are asked | 1,870 | 10.0 (one seed, and a pace a sixth slower) | 62 |
| Four are asked | 1,640 | 10.0 to 10.25 | 51 to 66 |
| **And no state for voters** | 1,170 | 9.25 to 9.5 | 45 to 56 |

## The aim is missed in large clusters

| nodes | datagrams for a seat, without the catalog's | method |
| --- | --- | --- |
| 12 | 4.9 | Real, in the first 6 s, less the idle traffic |
| 126 | about 10 | Simulated, with 3,300 seats a node |
| 2,800 | 25.6, and 33.4 before | Counted from the real placement, in [lanes](lanes.md) |

Among 2,800 nodes a driver has two of the dead node's cells, so nothing is shared. But that is only 46 datagrams for each node. With 4,096 shards [the catalog](lazy-catalog.md) adds about 15 a seat, once the cells are whole.

## What failed

- Groups of 32 or 16 cells made the simulated repair take 11.5 and 14.75 s, and hardly lowered the p99. Groups of 96 raised it.
- We expected asking four to save a fifth of the bytes. It saved an eighth, as the states outweigh the rest.
