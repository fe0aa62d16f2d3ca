# Sums prove a search complete

A search must show that [no cell was overlooked](listing.md#a-cell-that-no-node-shows). Two parts of that proof grew with the cluster, and not with the answer.

## A holder for each volume

After a start or a bulk creation, each of a shard's seven members looked up every volume, here or on another node. That took 10 to 14 µs a volume, nearly all of it waiting for memory. At 20,000,000 it is 250 core-seconds, and a search has 5 s.

| option | verdict |
| --- | --- |
| Tighter loops | By estimate a third of the cost. There are still 140,000,000 random reads |
| Find the holders in the background | The first list after a start still fails, and every start pays |
| One sum for each shard over all nodes | One silent node spoils every sum, just when lists are wanted |
| **One sum for each shard and node** | Chosen |

The index keeps, for each shard, the sum of the cells and generations in which the node has the first seat. A shard's member adds up the same from the entries, reading them in place, and asks each node about its *group*.
Equal sums make that node the holder of the whole group. [We had rejected a sum](listing.md#a-cell-that-no-node-shows), because each move or leftover spoils it and it names no volume. Here that costs only one group, of 34 volumes at full size, which are then sought singly.

A group travels as a cell with an impossible generation, so a node of 0.8.0 denies having it. Groups of under eight are not worth asking about, so a fleet of 2,800 nodes works as before.

| the nodes' CPU for the first `list --server` | for each volume |
| --- | --- |
| Before, at 1,000,000 volumes on nine nodes | 10.5 µs |
| Now, at 20,000,000 on 36 | 1.75 µs |

Holders also took 12 bytes for each seat, and now next to none.

## A quorum for each shard

Each answer named every shard that its node had checked. With 16,384 shards that is 1.3 MB for a list, and by arithmetic 50 GB for 40,000 agents.

Now each member adds a term for each shard, and sends the total. The terms are a hash of the membership as the member knows it. The first member that is not silent subtracts the others' terms, and adds a mark of the shard's number.
If all agree, only the marks are left, and the asker knows their sum. A member gives no term unless those that are not silent would be a quorum even if all had its standing, so the worst of them decides.

This asks more than the old rule, since all must agree and not just a quorum. If the sum is off, as amid a shard's move or beside 0.8.0, the search is repeated with the shards named. Bars and revocations always name them.
Its gain was not measured by itself.

## Beside silent nodes

A cell loses its quorum only with four silent members. So it names at least one of the silent nodes even if any three are left out, and a node skips the three longest of their lists.
That includes its own, which is all its rows: in a crowd, askers often take a late node for silent. A search that has given up now also stops reading.

With four or more silent nodes in a small cluster, a search can still read most rows. Those cells really are in doubt.
