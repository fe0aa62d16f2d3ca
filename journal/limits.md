# Refusing growth before a limit

## The problem

Nothing bounded a node's rows. With heaps of 64 MiB, puts of 7,000 bytes to 10,000 volumes ended all 7 nodes. Members of a
cell hold the same data, so they fill together, and a restart reads the same rows back.

## Where to refuse

The options were weighed by argument. Only the last was built and measured.

| option | why not |
| --- | --- |
| A verdict in the state machine | Members would have to agree on each other's memory, so it would need a slot to say it |
| Members refuse a vote that grows the cell | If some have voted, every later write must first finish that slot, a promote too. The caller gets "unknown". And a full minority grows anyway, as it learns what the others decided |
| A flag in `Status` | Readers refuse unknown bytes, and clients of 0.3.0 stay in use after an upgrade |
| Gossip who is full | Clients hear no health gossip, and creation runs in clients |
| **A second, short reply before the real one** | Chosen. 0.3.0 drops a reply of a kind that it does not know. A node that has room sends nothing more |

A full node sends that notice with its answer to a first phase or an offer. The asker keeps it for 10 s, even if it came
after the quorum. The driver then leaves growing transactions out of its proposal, so they end as not applied and leave no
vote. Creation and repair pass over the node.

A notice is only advice, so from 90% a member also refuses votes and states that grow it. That can leave a slot with a few
votes. So a failover's vote is never refused, and a driver that has to finish another's slot on such members sends it as one.
A member that voted for a value always learns it. Otherwise 4 members could each hold the vote and none the state.

## What to measure

The collector's figures were rejected. With the serial collector the old generation's live size is known only after a full
collection, so it would stay high after deletes, and differ after a restart. Counting rows is exact, and costs one comparison.
Its price is a guess at all else: half the heap and 16 MiB, up to 256 MiB. The queues (57 MiB) and a node's route cache (4,096
states of up to 24 KiB) could each outgrow that in a small heap, so they now shrink with it.

Disk is turned into the same unit. The log peaks at 4.5 times the rows, so rows may have a fifth of the space. A wrong guess: the
spare segments were first left out as small. On a 64 MiB disk, overwrites alone then took a node from 81% to 93%, as retired
segments became spares.

Only connections take many descriptors. Refusing writes would free none, so connections are capped instead.

## Figures

`experiments/limits/fill.py` puts 7,000 bytes into each of 6,000 volumes on real nodes, and creates 200 more. Then it kills and
restarts every node. It ran once for each case, on a busy machine, so it gives no times.

| case | puts applied; refused | creates | then |
| --- | --- | --- | --- |
| 7 heaps of 64 MiB | 1,555; 4,445 | refused | at 81% |
| 7 disks of 64 MiB | 1,067; 4,933 | refused | at 82%, with no disk fault |
| one heap of 64 MiB among 9 nodes | 2,885; 3,115 | all made, on the others | that node was full |
| 128 descriptors, and 300 idle connections to each node | 6,000; 0 | all made | 48 descriptors were open |

After the restart, each case answered all 6,000 promotes, attaches and reads. After 4,800 deletes, puts were applied again.
No node exited. On full nodes, the command of 0.3.0 had its promote and read answered, and its put ended as unknown.

## Left

- Cells were not moved off a full node, for fear of filling the others. [They now are](bugs/full-member-stops-growth.md).
- No file is kept in reserve to delete when something else fills the disk.
