# Room for 20,000,000 volumes

The catalog of 0.6.0 had 4,096 shards of 176 KiB. By arithmetic it was full at 13,000,000 volumes, or at under 4,000,000 with the longest names, and nothing warned of that.
The number of shards is fixed at founding, so a cluster of 7 nodes must already have all that it will ever need.

| Option | Room, with 128-byte names | Trouble |
| --- | --- | --- |
| Split a full shard | any | Nodes cache the number of shards. A clean-up that asks the wrong half drops a live volume. Rejected on paper |
| 16,384 shards | 15,000,000 | Too little |
| 32,768 shards | 30,000,000 | A small cluster pays twice as much again, and by reading, a client of 0.6.0 cannot list over 16,384 |
| **16,384 shards of 272 KiB** | 24,000,000 | A full shard's write is half as large again |

We first meant to take 32,768, and changed course on the figures below. The larger shard also helps clusters that exist. It cannot be much larger, since a state, a vote and a page of other rows must fit a message of 512 KiB.
It comes with the form of amendment that [folds](folding.md), so all members apply one limit to each vote.

## What shards cost a small cluster

`experiments/growth/shards` runs 7 nodes and the command on 2 cores of a busy machine, with 5,000 volumes. Times are in seconds, and include the command's start of about 0.6 s.
The first three columns are one run each. The last two are two runs each, taken alternately, after the changes below.

| shards | 4,096 | 16,384 | 32,768 | 4,096, after | 16,384, after |
| --- | --- | --- | --- | --- | --- |
| `init` | 2.8 | 4.7 | 6.3 | 2.7, 3.4 | 5.4, 5.1 |
| creating the volumes | 15 | 18 | 18 | 12, 15 | 21, 18 |
| the first `status` | 2.3 | 5.9 | 9.0 | 0.9, 1.4 | 2.1, 1.6 |
| `list` | 3.0 | 7.0 | 14.5 | 1.1, 1.4 | 2.3, 1.4 |
| `list --server` | 2.2 | 4.1 | 6.5 | 1.9, 2.3 | 4.5, 3.0 |
| `backup` | 1.8 | 3.9 | 6.3 | 1.6, 1.7 | 4.4, 3.4 |
| a wiped node's start, until `status` is healthy | 10 | 19 | 34 | 6, 7 | 16, 11 |
| a node's live heap, MiB | 16 | 21 | 28 | 16, 15 | 22, 21 |
| a node's disk, MiB | 5 | 7 | 11 | 5, 5 | 7, 7 |

Idle CPU was the same in all runs. Two costs came from waits for each shard, and are gone:

- A list asked one shard at a time. It now doubles the shards that it asks at once, up to 64, while its page has room. That is the change in the row of `list`.
- The count and the audit of the catalog paused after so many shards, however empty. They now pause after so many bytes. That is the change in the first `status`.

The wiped node gained from [refill](refill.md), which arrived between the runs. It still takes about twice as long as with 4,096 shards, since each of 7 nodes has a seat in every shard. So do founding, a backup and a list by server.
The seats thin out as nodes are added: of 2,800 nodes, each has 41. A cluster that will stay small can be founded with a lower `--max-volumes`.
`up` keeps 4,096, as its cluster never leaves one machine. The tests use `up` or name a size, so they found no more shards than before, but for the check of the package.

Whatever writes every shard is slow on so few cores, and was not improved. In one run with 8 nodes and 16,384 shards, `init --for-restore` took 25 s and a `drain` 59 s.
With all shards lost, `recover catalog` had rebuilt 4,131 when we stopped it after 100 s, since it takes one at a time. A `list` by 0.6.0 took 13 s.

No catalog was filled to 20,000,000 volumes here. `FoldingTest` fills one shard with its share of the longest names and epochs, and seven standard deviations more.

## Empty shards

A sweep of the catalog read each shard by itself, with a round among its members. It now first asks every node for its empty shards.
Four proven seats that hold the same empty state, know of no later vote, and name no boot or fill are just what a linearizable read accepts. Any other shard is read as before.

Seven nodes with 16,384 shards and 100 volumes shared three cores of a busy machine with the command. There were three calls for each figure, on one cluster for each build. The later build also starts faster.

| | before: seconds; the nodes' CPU | after |
| --- | --- | --- |
| `backup` | 2.9 to 3.2; 3.4 to 3.9 | 1.0 to 1.2; 0.6 to 0.9 |
| `list --server`, which does not sweep | 0.7 to 1.1; 0.7 to 1.5 | |

Visiting 64 empty shards in each turn of a search gave 0.6 to 0.8 s for that list, which is too little to keep.

An empty shard still has seven seats, which are refilled, rejoined and replaced like any. To have none, its first creation would have to make its cell.
That needs an agreement on which cell it is, and the roster is gossiped, so two sides of a cut could each make one. A cell that records the made shards would do, and was not built.

## Details as of 0.7.0

A backup, a drain and a rollout read all empty shards with one request to each node, from protocol level 5.

A claim that a full shard refuses is withdrawn before it is called failed.
