# Rows are indexed by partner, and repair keeps its counts

**A death now reads a handful of rows for each lost seat, where it read 1,166.** The index takes about 40 bytes a row. It did not make a zone heal sooner: that is bound by messages, and is the work of [bands](bands.md).

## The problem

In 0.8.0 any news of any node made every node read all its rows, to count its cells and find those in need. A second pass 20 s later looked for moves. A refill made each partner read all its rows again.
So the cost of one death grew with the cluster's size times its seats. In [the full-size run](full-size-0.8.0.md) these passes took 11 to 23% of a rebooted node's loop, and at 20,000,000 volumes they filled the cores for minutes.

## What an entry is

| option | bytes a row, for six partners and two servers | why not |
| --- | ---: | --- |
| The prototype: a list of cell ids for each partner, only ever added to | 64 and growing | Stale entries are never dropped, and each use sorts the list: 670,000 ids on a large node |
| A hash set of ids for each | about 130 | A third of what a replica takes |
| Numbered rows, and lists of gaps between numbers | about 20 | It needs a rebuild of everything now and then, which is a pass again |
| **The row's place in the store's hash table** | **40** | |

The sizes of the first three are arithmetic. A *place* is the top 31 bits of the hash by which the store already finds a row. That choice gave three more things:

- A pass over some lists goes in the table's own order, with a cursor that is one number. So a refill's survey kept its messages.
- "Has the pass seen this row?" is a comparison with the cursor. 0.8.0 kept a copy of each row that changed during a pass.
- The start meets the rows in that order, so it fills one part of each list at a time.

Two rows can share a place, and servers share 2,048 lists. So a selection may hold a few other rows, and every visitor checks. A row that cannot be read is in every selection.

## Counts that are kept

`RowSum` counts a row out and in again at each change. When the view of the nodes changes, it does the same for the rows that name a changed node.
Nothing is ever counted anew, so an error would last. Each wait in the tests' `Pool`, and twenty moments of each simulated storm, therefore compare the kept counts with a full count.

The passes had a second job, by accident: they offered each cell in need to the queue again. A task that was lost, as for a row in quarantine at its turn, came back with the next news of any node.
Now a node that has cells in need offers those of unsound nodes again every 30 s.

## Moves

| event | rows that the search for moves reads |
| --- | --- |
| A node dies or is held | None. Each mended cell is looked at by itself |
| It returns | Those that name it, and those that were placed since 30 to 60 s before it left |
| A node is added, relabelled or drained; servers are added; the node's own start | All. A new node may be due a seat in any cell |

A death also shifts the quotas of small racks a little. That is now left to the scrub.

## Figures

A model ran `bench/simulated-fleet w540 1 100 status:30 death:40 wipe:40 watched-power:90` once on each build. That is 540 nodes with 1,000 seats and 531 partners each, so two partners share 11 cells, as on the fleet.
0.8.0 got only the benchmark and a counter of rows. Figures are over the idle rate. The scrub's steps make those for rows uncertain by about 10.

| | 0.8.0 | the index alone |
| --- | ---: | ---: |
| A death: rows read for a seat | 1,166 | 3 |
| modelled CPU for a seat, ms | 16.3 | 13.3 |
| whole after, s | 3.25 | 3.25 |
| A wipe: rows read for a seat | 1,809 | 23 |
| modelled CPU for a seat, ms | 22.5 | 19.2 |
| A zone's return beside `status`: rows read by a node in 90 s | 143,840 | 40,151 |
| modelled CPU of a node, s | 3.95 | 3.65 |
| 99% of the cells with no dead member are whole after, s | 50 | 50 |

A death must read six rows for each seat, one on each member that is left. The model charges a row a fiftieth of a message, and 5,100 messages for each node are what is left of the zone's return.

### Real processes

`bench/mass-failure/run.py CASE --machines 4 --per-machine 3` ran 18 nodes of 5,000 seats on four cores, once for each figure. The machine's load was 60 to 200, so the times say little. Every confirmed write was read back.
The new build has that day's other changes to the default path too.

| for a seat, over the calm rate | 0.8.0 | now |
| --- | --- | --- |
| A death | 1.01 ms of CPU and 2.2 datagrams; whole in 4.0 s | 0.64 ms and 2.1; 4.4 s |
| A wipe | 2.11 ms and 6.7; 3.9 s, at a load of 83 | 2.37 ms and 2.7; 6.5 s, at a load of 195 |

Among 18 nodes a third of all rows name any one node, so the index has little to save there.

### What it costs

Nine real nodes got 500,000 volumes, on two cores of a busy machine, with 0.8.0 on two others at the same time.

| | 0.8.0 | sorted parts | unsorted parts |
| --- | ---: | ---: | ---: |
| A node's live heap for each replica, bytes | 235 | 273 | 278 |
| The nodes' CPU for the creation, s | 128 and 129 | 175 | 163 |

We had guessed that sorted parts would cost next to nothing. But each addition searched and shifted a kilobyte that was not in the cache, and took a fifth of the Java samples. So a part is now in no order.
**Creating volumes in bulk still costs a quarter more CPU.** The index and the kept counts are a third of the Java samples, and the builds differ in other changes too.

In one more such pair, the creation took 183 s against 143. The nodes' CPU for a start, until `up` returned, was 38 s against 61 in 0.8.0. The index's own part of a start was not timed.

## What still reads all rows

The start does: for the index, the counts, the names and the catalog's entries. So does a node whose own standing changes, since it is in all its cells, and one that catches up or rejoins. So do the scrub, a drain and a full node.
