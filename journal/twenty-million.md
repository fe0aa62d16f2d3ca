# Twenty million volumes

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
