# Status starts from kept counts

**`status` on a healthy cluster reads no row but the shards' heads.** It used to read all rows of every node, once or twice.

## The problem

At 20,000,000 volumes `status` gave up after 13.8 s and said that its counts were too low. In [the full-size run](full-size-0.8.0.md) it took a quarter of the rebooted nodes' loops, and so delayed the healing that it was watching.
Every scrape of the metrics read all rows too, to count old seats and single copies.

## Options

The asker supplies the world in which all nodes judge their cells, so that their shares add up. Nodes of 0.8.0 must still get the same shares.

| option | why not |
| --- | --- |
| Answer from repair's census | It goes by each node's own view and picks another member, so shares would not add up in a cut, or beside 0.8.0 |
| Keep a count for the last world that was asked about | `what-if` and `status` would take turns to throw it away. Cells in trouble must be put to their other members each time anyway |
| **Keep the count for a world in which all is well, and correct it** | |

With all nodes well, a cell is whole and falls to its first seat. `KeptCounts` keeps that, with the badly placed cells and the seats of each incarnation.
For any other world, `RowCensus` reads the rows that name a node which is not well there. It takes back what the kept count says of each, and judges it as before. Six of the seven members can skip the row at a glance, since a well member comes before them.

Single copies have a list of their own in [the index](row-index.md). A shard is decoded only if it has changed. `FormerSeats` reads no row unless the index has a seat of an earlier incarnation.

## Figures

A model measured these, once each. In the simulated fleet of [the index's page](row-index.md#figures), `status` in a loop cost a node this much a second:

| | 0.8.0 | the index alone | kept counts |
| --- | ---: | ---: | ---: |
| rows read | 768 | 768 | 5 |
| modelled CPU, ms | 2.6 | 2.7 | 1.1 |

What is left is five messages. On real processes, `experiments/kept-counts/looking.py` gave nine nodes 1,000,000 volumes, or 778,000 seats each. They had four cores of a very busy machine, so go by the nodes' CPU.

| | 0.8.0 | now |
| --- | --- | --- |
| `status`, the first time | Exits with 5 after 12.9 s; 46 s of CPU | Right after 1.3 s; 2.5 s of CPU |
| Twice more, each after a `create` | Exits with 5 after 13 s; 42 s of CPU | Right after 0.8 s; 0.4 s of CPU |
| `what-if` for a node | Exits with 5 after 11.1 s; 41 s of CPU | Right after 9.9 s; 35 s of CPU |

The command's own start is 0.4 s. Among nine nodes, seven rows in nine name the one that would stop, and all members judged each. So `what-if` now skips a row too, if another member counts it and only one of its seats is in question.
With that and 500,000 volumes on two cores, it was right after 5.0 s and 8.9 s of CPU. Beside it, 0.8.0 gave up after 11.5 s and 22 s of CPU.

## What is left

- **It was not run at 20,000,000 volumes.** The cost of a healthy `status` now grows with the shards, of which there are at most 16,384, and not with the volumes.
- A change of any label or storage server makes the next count read all rows, to judge their places again.
- `what-if` for a rack, zone or server reads all rows, since its servers' volumes may be on any node.
- The audit of the catalog still decodes a node's own shards after each change of a node, and `status` waits for it.
- **The code did not shrink.** We had hoped for 2,500 lines. Counting was only about 1,200 of the 9,000. The rest words the advice, renders the outputs, and puts doubtful cells to their other members.
