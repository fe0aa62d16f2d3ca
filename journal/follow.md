# One stream for a server

## The problem

In a model's trial of 0.6.0, an agent refused 120 of 600 watches, and nothing told a server of a new volume. The aim was 5,000 volumes in one stream, a creation shown within a second, and no slower promote.

[Watches](watch.md) already carry records, leavings and deletions, with one message for many cells. What was missing is the news that a volume has *come*.

## Options

| who announces a volume | trouble |
| --- | --- |
| Nobody: poll `list` | Every node passes over its rows each time |
| The creator, or the primary that attaches | It may die first, and programs of 0.6.0 would not |
| The catalog | It knows no records |
| Members, through a few home nodes for each server | Each creation and attach would cost some 20 more messages, followed or not, most of them just after a storm |
| Members, with a lease at every node | 40,000 servers would each hold 2,800 leases |
| **Members, with leases at the 64 nodes nearest to the server** | Chosen. Placement puts two members in each copy's rack, and a node with no follower pays nothing |

Only the last was built. Its price is in clusters of over 64 nodes: an attach may show only once repair has moved the cell near, and a cell that never comes near shows at the hourly list.

A node sends only *hints*, from a vote or a new state. The follower watches each hinted name, and tells only what that watch tells. So a hint from a losing vote or a leftover row gives no wrong item, and no rule of the protocol changed.
Hints are repeated until they are confirmed, and a new lease begins with a pass over the node's rows. So a lost packet, a restart and an expired lease are one case.
Members have a new cell before the catalog names it, so a name that is not found is tried again, with growing pauses.

## Measured

By `testing/interop/follow.py`: 12 node processes and all five followers on 3 cores of a machine at a load of 70 to 100, with no warm-up. One run for each size.
Delays count from the operation's answer, over 20 of each kind, and are the median and the most in ms. A node gathers news for 30 ms.

| interface | current with 10; 5,000 volumes, the program's start included | creation with 10 | with 5,000 | promote with 5,000 | attach with 5,000 |
| --- | --- | --- | --- | --- | --- |
| HTTP at a node | 0.27 s; 1.8 s | 20, 36 | 23, 29 | 29, 32 | 32, 40 |
| gRPC at a node, from Node.js | 0.69 s; 1.8 s | 18, 35 | 23, 30 | 29, 34 | 33, 39 |
| HTTP at an agent | 0.09 s; 1.2 s | 16, 25 | 23, 30 | 29, 32 | 32, 38 |
| Java | 0.43 s; 2.5 s | 24, 31 | 23, 31 | 29, 34 | 32, 40 |
| The command | 0.51 s; 3.0 s | 27, 33 | 25, 30 | 29, 33 | 32, 40 |

With `--faults`, the same run killed two nodes, made all clients deaf for 30 s, and drained 9,770 replicas off three nodes and killed those. After each, all five streams agreed with the records that had been answered.
The three that were deaf said `behind`, and were right 4.5 s after the cut. Outside the cut, the longest delay was 223 ms.

With `--promotes`, an agent sends waves of 100 promotes, without a follower of its 5,000 volumes and then with one. Each figure is the median and the most of 30 waves, in ms.

| | first pair | second | third |
| --- | --- | --- | --- |
| not followed | 22.9, 42.0 | 19.4, 29.3 | 15.1, 23.3 |
| followed | 18.1, 43.2 | 17.2, 25.4 | 14.4, 22.1 |

So no cost shows. But the nodes were still getting quicker, and the followed waves always came second. A rack's storm with every server followed was not measured, and a cluster of over 64 nodes was only simulated.

## What failed

At first, a creation took up to 10 s to show after two nodes were killed. A member told a watcher only that something had happened, so each of five followers read every cell that repair moved, and the new volume's read queued behind those.
Now the notice carries the new location, and a watch's first read goes ahead of the others. The two changes were measured only together.

In gRPC the kind `HELD` was first the default value, so the message that tells of a failure read as one. The default now means no news.
