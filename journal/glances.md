# Quiet cells are read in bulk

**A whole list or a backup asks each member about 256 cells at once.** At [20,000,000 volumes](twenty-million.md) a backup read 220,000 a second, where the aim was 67,000.

## The problem

A list and a backup made one read for each volume: a request to a leader, a round among the members, and the timers of both. That took 150 to 180 µs of the nodes' CPU, and the command's own loop was full at 30,000 to 44,000 a second.
But nearly every cell is quiet, and then a read is only four look-ups of a row.

## Options

| option | verdict |
| --- | --- |
| More loops in the command, as the backup had | The nodes' 3,000 core-seconds stay |
| Each node streams its rows, and the command joins them | It must hold or sort 140,000,000 rows, and a cell that moves meanwhile can be missed |
| A member of each shard reads the shard's volumes | On a fleet a shard's 120 volumes are on 800 nodes, so nothing shares a message |
| A short digest from each member, as empty shards had | It is a second rule for what a read proves |
| **The ordinary question and the ordinary count, for many cells in a message** | Chosen |

A member answers with `Acceptor.prepare`, and the command counts with `Tally.quiet`. So no rule is new, and lives, fills and rebooted seats count as in any read.
Four members are asked, one of them for the state. If they make no quorum the other three follow. A cell that has an open vote, has moved far or is deleted gets a read of its own, as all do beside nodes of 0.8.0.

A shard is a cell too, so it comes in one piece and not in five pages. That replaced the special read of [empty shards](catalog-room.md#empty-shards).
A drain's proof and a rollout's plan now go through the same `Sweep`, and the catalog's audit glances at one member before it asks for rows.

## Figures

A model ran `bench/large/run.py` once on each build: 1,000,000 volumes on nine nodes, which shared four cores with the command. The machine's load was 75 to 120.

| | before | now |
| --- | --- | --- |
| `list` | 67 s; 179 s of the nodes' CPU | 11 s; 18 s |
| `backup` | 55 s; 148 s | 20 s; 56 s |

The nodes had just started before all but the later list, and their own work after a start is in those figures, by estimate up to 40 s of CPU. In a profile, glances were a sixth of the nodes' samples across the later two runs.

We had been told that both commands exit with 5 just after all nodes restart. They did not in these runs. `status` and `list --server` [did](twenty-million.md#status-after-a-start).

## What is left

- The pages of the Java client, HTTP and gRPC still read each volume, at some 30,000 a second. A client has no roster and counts no votes. The command takes its first page that way, and the rest by shards.
- A restore keeps several batches under way now, on up to five loops with 32 cores. It is bound by the nodes, as a creation is.
