# Ten times the data

**Of the four limits at 20,000,000 volumes, the catalog's log is cured and three are eased. None was run at that size.** [Later runs](twenty-million.md) were.

A model measured these once each, with nine nodes and 1,000,000 volumes on four cores, which the commands shared. That is 778,000 seats a node, and 1,024 shards of about 1,000 volumes, as at the full size.
The cluster had 40,000 servers. Other work kept the machine's remaining cores busy.

## A move logs only its change

A dead node's 50,000 moves touch nearly all 16,384 shards. Each member logged the whole shard, 61 KB, for a change of about 150 bytes.

| option | why not |
| --- | --- |
| A row for each entry | A shard's state is one value, for votes, installs and backups. Every reader of it would change |
| Log the decided amendment, and apply it at the start | The store would run the cell's code, and each later release would have to compute the same bytes |
| **Log the bytes that differ** | Chosen. The store needs no knowledge of rows, and a volume with large keys gains too |

`Patch` finds the stretches that two values share, and the store checks each patch before it logs it. Three edits of a row of 60,000 bytes take under 600, in `PatchTest`.
A checkpoint copies whole rows, and replay begins where its pass began. So replay can meet a patch before its row, and passes over it. The tests of crashes at every step now include patches.

0.8.0 cannot read a patch. Only rows of anchored cells get one, which it cannot read either. A member still decodes and encodes the whole shard for each write.

## A crowd of lists

`experiments/kept-counts/ManyLists.java` lists one server after another, each with about 50 volumes.

| 400 lists at a time | incomplete | the nodes' CPU for a list, ms |
| --- | ---: | ---: |
| Before, with all reads of a page at once | 2,882 of 3,000 | 52 |
| Repeats slow down once a node says that it is busy | 1,739 of 2,000 | 71 |
| **All changes below** | 0 of 2,000 | 22 |
| The same, in the first minute after all nodes started | 214 of 3,000 | 51 |
| For comparison: before, 64 at a time | 0 of 3,000 | 19 |

We had expected a queue, and found a collapse. A node that was late passed for silent. A search that names a silent node read every row which names it, and shared its round only with searches that named the same ones. So all nodes became late.

- **Up to three silent nodes need no pass.** A cell that has all three still has a quorum, or with two if some members have rebooted. That also makes a list beside a dead node as quick as any.
- A node that was still at work when the time ran out is not remembered as silent.
- The largest group of waiting searches goes first.

Half of what was left went to reading the 760 rows in a server's list. The index now has four times as many lists, whose gain was not measured.
By these figures, 40,000 lists cost each such node 60 to 90 s, and each node of 390,000 seats about half of that. **So the aim of 30 s is probably missed on a few large nodes.** Each answer also repeats the node's checked shards, at 11 bytes each.

## A whole list, and a backup

| volumes a second | before | now | for 20,000,000, by extrapolation |
| --- | ---: | ---: | --- |
| `list` | 14,000 | 26,000 to 30,000 | 11 to 13 minutes |
| `backup`, with one loop | 30,000 | 44,000 | 8 minutes |
| `backup`, with two | | 36,000 | |

Both commands ran only the quick compiler, and a list had 64 reads under way. With 512 or more, the reads share datagrams, and the nodes' CPU for a volume fell from 163 to 55 to 75 µs.

A backup is bound by its one loop, so it adds a loop for each 100,000 volumes that it has read, up to four or half of the cores. On four cores that were full already, a second loop gained nothing.
With cores to spare, four loops should need about 2 minutes. That was not run. **A list still has one loop, and misses the aim of 5 minutes.** Its pages follow each other by a cursor.

## A start asked the catalog about every moved cell

A start forgets which moves the catalog has yet to write, so it checked each cell that had ever moved. After a zone's power cut on a quarter of the fleet, such look-ups were 28 to 40% of all requests for half a minute.
A node now keeps a row while it has seen no move for a minute and has none unwritten, and a start that finds the row asks nothing. If the row were wrong, the scrub would still correct the entry.

## What is left

| on those nodes | `status` | `list --server` |
| --- | --- | --- |
| The first, after the creation | Right in 1.4 s | Right in 3.3 s |
| Later | 0.6 to 0.9 s | 0.6 s |
| The first, as soon as all nodes have started again | Exits with 5 after 6.5 s, as a part of the catalog gave no count | Exits with 5 after 7.5 s. The second was right |

The later ones grow only with the shards. The first ones grow with a node's seats, so at 3,900,000 they would take about five times as long on as many cores for each node. The first list would then fail.
Finding the holders in the background would cure that, at the price of doing so after every start of a small node too.
