# A lazy catalog

## The problem

A write puts a whole shard on seven disks. A dead node's 5,000 moves fall on thousands of shards, so most have a write to themselves. At 2,000,000 volumes and 4,096 shards that is about 530 MB by arithmetic, to replace 1.2 MB.

## What was built

[`lazy-catalog.patch`](../experiments/repair/lazy-catalog.patch) skips the move that replaces a dead member, while the entry lacks at most two members. It is no part of the product.

- It skips only if all who stay have synced the new state. Otherwise the members that know could die, and hide a live volume.
- `remove` also reads each cell whose entry names a silent or removed node, since it could otherwise overlook a newcomer.
- The driver looks the entry up and judges it, so no message changes.

The patch has scripted tests of these rules, and a Spin model of four swaps. The model passes in 52,260 states. It breaks without either rule, and with four unlisted members.

## What it gains

Twelve real nodes on four busy cores held 8,500 volumes in 4,096 shards. One of about 7,300 seats died, of which 5,000 were volumes'. Figures are for a seat, less the idle rate, from one run each.

| | the first 6 s: datagrams; CPU, ms | the next 42 s: the same | bytes written in those 42 s |
| --- | --- | --- | --- |
| **Every move is written** | 4.9; 1.55 | 15.4; 3.02 | 2,025 |
| Lazy | 4.9; 1.34 | 1.6; 0.77 | 803 |

These shards are nearly empty, so full ones would widen the gap in bytes. Only the lazy one meets the aim of 8 datagrams.

## Why it lost

- **The rule for `remove` has a hole.** If the dead node returns on an empty folder, the entry names no silent node. If the other members run on empty folders too, the newcomer can be removed while its unmounted disk holds the cell. The model finds that as `THE_DEAD_RETURN_EMPTY`. And the `remove` of 0.6.0 has no such rule at all.
- **The writes are put off, not saved.** The scrub corrects each entry within 6 hours, with a write of its own. Only a node that returns before then saves any. Where a death moves many cells of each shard, that is many times more writes than now. This is from the code, and was not run.
- **Others believe the entries.** A rollout plans its steps by them, `status` judges by them whether a cell with no member in sight is lost, and agents refresh their routes from them. They allow for a lag of seconds, not hours.
- **The writes no longer delay mending.** They come after it in [the window](repair-window.md), and wait for storms.

## What is left

The catalog is rewritten as much as before for a given number of shards. A new cluster has 16,384, which by arithmetic makes the 530 MB about 200.

`ShardWriteFigures` counts what one move costs seven simulated nodes together, over 100 writes. The log's bytes include checkpoints, and both columns include the nodes' idle work.

| volumes in the shard | as in a cluster of | logged | sent |
| --- | --- | --- | --- |
| 1 | 16,000 volumes | 7 KB | 2.3 KB |
| 122 | 2,000,000 | 60 KB | 2.3 KB |
| 1,220 | 20,000,000 | 611 KB | 2.3 KB |

So only the change is sent, unless a member has fallen behind. Each member then logs the whole shard.
A dead node's 5,000 moves touch about 4,300 shards, which at 2,000,000 volumes is 260 MB of log. That is 90 KB on each of 2,800 nodes.

Logging only the change was not tried. Every record of the log is a whole row, which lets a checkpoint copy rows while they change, and lets replay begin at any checkpoint.
A change could come before its row's copy, so replay would have to pass over changes that have no row, and could no longer tell those from damage. It would also be a new stored form.
