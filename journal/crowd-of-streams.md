# A crowd of streams

**40,000 streams of one volume each, opened at once, all became current, with no promote over 1 s. That they do so in 30 s was not shown.**

## What a crowd did

Each stream sends one search to every node, and asks up to 64 for a lease. It looks up and reads each of its volumes, and subscribes on their members.

| fault | change |
| --- | --- |
| A node queued 512 searches, and the rest asked again and again | It queues 16,384 |
| Each search took its own turn of the loop, and each turn took in 64 new requests | Small searches share a turn |
| An asker took a node for silent after 300 ms, and its next search read most rows | It waits as long as the reported queue, and [the search reads fewer](sums-for-lists.md#beside-silent-nodes) |
| The pass for new leases went through all their lists for every 64 rows | It takes 64 leases at a time. From 4,096 on, one pass over all rows is less work |
| A stream asked again twice a second for hints that the node would send anyway | It waits 2 s |
| The first list read each volume, and so did its watch | Only the watch does |
| Each first read was followed by its own subscriptions | They wait for the other first reads, for up to a second |
| A node kept 65,536 leases of watches. With 390,000 seats it needs 780,000, and the rest read every 15 s | It keeps as many as fit its free heap |

A profile showed the third. The others were found by reading, and no crowd was run before them, so their own gains are not known.
Our first try at one read for each volume still made two: the list came first with no epoch, and then each hint counted as news.

## Figures

A model ran the step `streams` of `bench/large/run.py`, once for each row. Nodes and clients shared four cores, at a machine's load of 80 to 95. Each client had its own credential and no saved locations. Every stream had named exactly its volumes when it said `current`.

| streams, volumes, nodes | build | all current | CPU of nodes; clients | longest promote |
| --- | --- | ---: | --- | ---: |
| 40,000, 20,000, 9 | All but the third row above, and the passes of 64 | 68 s | 184 s; 87 s | 677 ms |
| | With the third row | 54 s | 135 s; 80 s | 218 ms |
| 2,000, 100,000, 12 | The last row, and a first list with no reads | 41 s | 101 s; 51 s | 181 ms |
| | All, at a load of 126 | 34 s | 86 s; 43 s | 139 ms |

The first case gives each node what it gets on a fleet, 40,000 searches, and forty times the leases. That took it 15 core-seconds.
The second has the fleet's 100 volumes for each server. Its first build made 226 reads for each stream.
By extrapolation, 40,000 such streams need 2,600 core-seconds, a third of them in the clients. That is 80 s of one 32-core machine, and more on 36 nodes, so **one machine misses the aim**. A fleet has over thirty times the cores, and was not run.
Most of the cost is a look-up and a read for each volume. [Glances](glances.md) could replace the reads, if a client could count replies.

## `current` while 3 s behind

[A review](leaders-review.md) had seen streams say `current` while they lacked a change of 3 s before, and suspected its own recorder. The product could do that.
A member often says only that something has happened, as for a deletion, and the watch then reads. A stream waited for its roll call's reads, but not for those. On full cores they can queue for seconds.
It now waits for them too, and `FollowTest` has the case. Whether this caused what the review saw is not known.

A stream that is current stays so while such a read is under way, and for up to 25 s of a cut. The manual says that news can be late.
