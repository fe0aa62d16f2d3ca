# A server's list reads only that server's rows

## The problem

An agent lists its server's volumes at each new stream. For each list every node read all its rows, and decoded all its catalog shards. With 40,000 agents that was up to four minutes of work for a node, and at 20,000,000 volumes one list failed.

## The change

A search has three parts, and only the first depends on the server.

| part | 0.8.0 | now |
| --- | --- | --- |
| The names | All rows | The server's list in [the index](row-index.md), which holds a thousandth of the rows |
| The proof that each known cell has a quorum among the nodes that answer | All rows | The rows that name a silent, wiped or unproven node: mostly none |
| The proof that each volume in the node's shards has a holder | Decoded every shard, and tested a holder for each volume | Reads a shard's head, and tests each distinct holder once. The node itself is the holder where it can be |

Beside a dead rack the second part is large again, and that is just when agents reconnect. So all waiting searches that name the same silent nodes share one round, up to 512 of them.
A search never joins a round that has begun, as that round may have missed a change that came before the search.

Reading a cell's seats and its name at different moments is safe. A search need only show changes that were granted before it began, and both readings come after that.

We considered keeping the proofs from round to round. They rest on the roster, boots, fills and every row, so a missed change would give a list that is short and calls itself complete. Sharing needs no such care.

## Figures

A model ran `experiments/kept-counts/looking.py` once on each build: nine nodes of 778,000 seats, on four cores of a very busy machine. Each list had about 500 volumes, all of which it also read. The command's own start is 0.4 s.

| `list --server` | 0.8.0 | now |
| --- | --- | --- |
| The first | Exits with 5 after 6.0 s, with no volume; 23 s of the nodes' CPU | Right after 3.3 s; 9.9 s of CPU |
| The second and third | 3.4 and 3.0 s; 12 and 11 s of CPU | 1.0 and 0.9 s; 0.8 and 0.5 s of CPU |

In `RowsReadTest`, 300 servers list at once beside a dead rack, on 60 simulated nodes with 42,000 rows in all. They read 206,000 rows. When rounds took no time, and so were hardly shared, they read 5,060,000.
A new follower's first hints come from its server's list too. It made the nodes read 1,045 rows, where it made some of them read all.

## A node that only its caller reaches

Such a node asked one member after another for its holders, a second each. Two tests of bars passed or failed by whether that outlasted the search: one of them failed on half of its seeds in 0.8.0.
Now a node that has had no answer at all tries the other members together, and begins so next time. Both tests pass on eight seeds of eight.

## What is left

[A later page](ten-times-the-data.md) has crowds of lists on real nodes.

- **The first search after a start must find a holder for every volume**, on all seven members of its shard. That took 10 µs of CPU for a volume. At 20,000,000 volumes it would outlast the first list, and later ones would succeed. That was not run.
- A list with no server still reads all rows for each page.
- Each node still gets one request for each list.
