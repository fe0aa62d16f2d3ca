# Lanes

## The problem

Among 2,800 nodes, each shares its cells with 2,760 others. So the batches of a repair are empty, and a replaced seat costs [26 datagrams](cheaper-swaps.md).

## What was tried

[`lanes.patch`](../experiments/repair/lanes.patch) deals each rack's nodes into lanes, and gives each cell a lane by its id. The lane only breaks ties, so no rule of placement is bent. It is no part of the product.

Its `Lanes.java` places the 2,000,000 volumes of `tidepool workload storm w --full --nodes 2800` with the product's code. It then counts the datagrams of 20 deaths, with none lost, and without the catalog's. No cluster ran with lanes.
"Few drivers" lets the dead node's neighbour in the rack drive, or else the first member in an order that all share.

| | **no lanes** | 10 lanes | 20 lanes |
| --- | ---: | ---: | ---: |
| a node's peers, median | 2,760 | 296 | 602 |
| datagrams a seat, all asked | 33.4 | 17.8 | 14.7 |
| four asked, as now | 25.6 | 14.1 | 11.8 |
| and few drivers | 23.8 | 13.0 | 10.3 |
| and groups of 256 | 23.2 | 8.7 | 6.6 |
| seats on the fullest node | 5,302 | 6,299 | 6,270 |
| promotes on the hottest node when a rack dies | 288 | 318 | 317 |
| seats that the busiest newcomer takes: median; most | 117; 190 | 852; 1,618 | 160; 1,411 |
| 10 machines die: chance that a cell loses four | 30% | 20% | 13% |
| the same: most such cells in 2,000 draws | 6 | 30 | 57 |
| 30 die: such cells, mean; p99 | 53; 110 | 52; 176 | 54; 288 |

## Why they lost

The aim of 8 datagrams needs 20 lanes, few drivers and large groups together. We had guessed that no lanes could reach it.

- The saving is small where it arises. Without lanes a death costs each node 46 datagrams. With all three changes a few nodes do most of the work, and one newcomer can grow by over a quarter.
- The fullest node has 18% more seats and the hottest 10% more promotes, at all times. The failovers' p99 matters more than the cost of a repair.
- As many cells are lost on average, but more at once, and a failure should touch few volumes.
- An existing cluster would have to move nearly every cell. The patch would also deal the lanes anew when a node is added, so the roster would have to keep them.

A zone's return was the strongest reason for lanes, and [rejoining](rejoining.md) now needs no swap for it. It would still send a seventh as many datagrams in 10 lanes.
