# Twenty million volumes

**`status`, `list --server` and `backup` meet their aims at that size, on nodes that have been up for a while. A whole `list` and a whole `restore` were not run to their end.**

## The runs

A model ran `bench/large/run.py` on one machine of 32 cores: 36 nodes of 3,900,000 seats, with 40,000 servers and 16,384 shards. Other work used about half of the cores throughout.
The script checks the count of `status`, and a sum over all records of each list. Beside a whole list or a backup, a client promotes 20 times a second.

The nodes served no HTTP, and had no warm-up. Their heaps were 1,574 MiB, which made them warn that they were over 70% full. Four kept their folders in memory, to spare the disk.

| | time | load | the nodes' CPU | before, on 0.8.0 |
| --- | ---: | ---: | ---: | --- |
| `create --csv` | 523 s | 173 | 6,832 s | 316 s on a quiet machine |
| `status` | 2.3 s | 173 | 26 s | Exits with 5 |
| `list --server`, the first | 3.8 s | 168 | 35 s | Exits with 5 |
| The second | 0.9 s | 168 | 5.7 s | |
| `backup`, of 837 MiB | 91 s | 108 | 408 s | About 40 minutes |

The longest of 1,805 promotes beside the backup took 159 ms. A seat took 441 bytes of resident memory and 296 of disk.

In a profile of the creation, [the index](row-index.md#what-it-costs) took a quarter of a node, and so did the threads that sync and log. It was not improved.

A whole `list` came next. We had the machine for 12 minutes, and stopped it after about a minute.

### After a restart of all nodes

A second run had 28 of the cores, again beside other work. Its creation took 540 s and 6,802 s of CPU with the optimizing compiler, so that gained nothing. All nodes then started again with the usual flags, in 44 s.
At once a whole `list`, `status` and `list --server` began together, at a load of 145.

| | result |
| --- | --- |
| `status` | Right after 76 s, and the second after 2.1 s |
| `list --server` | Exited with 5 twice, after 8 s each |
| `list` | Still running after about 115 s, when our time ended |
| Promotes | At least nine took over 1 s, the longest 1.2 s. None was slow after the first half minute or so |

The nodes used 1,560 s of CPU in those 76 s. In a profile at a smaller size, most of that is a start's own: it counts all rows twice, proves each anchor's run, and compares with its partners.

A search has 5 s, and the nodes keep what they have found. So a page now says if its time ran out while nodes were at work, and the command tries again, up to twelve times. That was checked only on smaller nodes:

| 1,500,000 volumes, just after nine nodes started on four cores; a load of 186 | first | second |
| --- | ---: | ---: |
| `list --server` | 14 s, in three tries | 2.1 s |
| `status`, after those | 14 s | 1.7 s |
| `list`, and then `backup` | 37 s, and 21 s | |

All were right, and no promote took over 140 ms.

### A restore

A restored seat takes about 100 bytes more, for the key `restored-from` and its longer epoch. By arithmetic, 20,000,000 volumes then need some 125 GB of memory and disk together, and we could use 115.

So twelve nodes on four cores were given the full backup for three minutes. The command checked it in under 40 s, and then restored 10,700 volumes a second, in a steady 760 MB. It was stopped at 1,446,604.
A restore of 250,000 volumes ran to its end, and its list was right.

### Not run

Nodes that serve HTTP also save which of their cells the catalog names. That takes more memory and a look-up for each seat, and was not tried at this size.

## A dead node's moves

[Patches](ten-times-the-data.md#a-move-logs-only-its-change) had been tested only in the store. In `CatalogLogTest` a node dies among 60, and 345 of a shard's 3,000 entries move. Each member logs 26 KB for its vote and its row, where the shard has 143 KB.
A member still copies the shard in memory for each write, and a checkpoint logs it whole.

## Status after a start

Just after all nodes had started, `status` said "No answer from 9 of 9 nodes" at only 1,000,000 volumes. A node's vitals wait for its first count of all rows, and the asker gave it 2 s.

| option | verdict |
| --- | --- |
| Answer at once, from the index | It lacks refilled seats, so cells would count as lost |
| Count before the node listens | Every start would take seconds longer, and failovers wait for that |
| Wait longer for all | A dead node would cost each `status` that long |
| **A node that is reading many rows says so, and the asker's timeout begins anew** | Chosen. It ends after two minutes |

## Status in a loop

Each `status` read every volume with one copy, which after a restore is all of them. The count is now kept, and a look reads only the rows that have changed or have a vote. A change among the nodes reads them all again.

Repair still keeps counts of its own, by each node's view, for [the reason given earlier](kept-counts.md#options).

## The lines

All this added about 750 lines, where we had hoped to remove 1,500. Empty shards, a backup's extra loops and the drain's own reads went.
But each sum needs the old proof behind it, and glances need the single reads. The audit of the catalog and the search's holders still differ: one wants a seat that votes, and the other any row.
