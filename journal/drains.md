# Drains amid faults

## The problem

While faults and waves of failovers went on, [8 of 11 drains](promise-check.md) took over 60 s, and [some never ended](repair-window.md#what-failed).

The runs below had 12 real nodes, 2,000 volumes and their clients on three cores of a busy machine. A node was paused, killed, rebooted, wiped or given a slow disk about every 2.5 s, three at a time at most.
There were 300 operations a second, and a wave of 200 failovers every 2 s. Some runs had the draining node print the kinds of its rows every 4 s.

## The catalog's part

With 64 shards, the seats had moved after 20 to 45 s. The rest of the time went on the catalog:

- The hand-over, the publisher and the shard's member each paused for the storm, 8.5 s in every 13.5, and each by its own clock. A move passed the publisher twice. A member that was killed meanwhile forgot it.
- In a storm a member wrote one shard a second, and each write took 32 places in the window. Both were meant for shards of 25 KB, and these had 1.5.

There is now one pause, where a move is first told, and it is the one that the drain's swaps obey. Smaller shards are written faster, by up to 16 times.
One pause alone had been tried on two cores, and had not ended a drain. The pace alone was not tried.

## The hand-over's part

With the default 16,384 shards the node had 10,700 seats. Nine tenths had moved after 35 s, but 9,200 rows were still unproven after 150 s.
The node sent each state to all seven new members, only to learn what the swap's driver knew already, and that work starved behind mending.

The driver now tells a draining node which moves a majority has synced. If that word is lost, the node finds out as before. After 150 s, 66 rows were left, in one run of each.

## Results

| | before | after |
| --- | --- | --- |
| 64 shards | One drain took 72 s, and the next had not ended after 150 | **12 of 12 ended, in 17 to 44 s**, amid 144 faults and with no wrong answer |
| The same, with the catalog's part alone | | Three took 32 to 38 s |
| 16,384 shards | | Not in 150 s |
| 64 shards on two cores | Not in 120 s, with 798 rows left | Not in 170 s, with about 1,200 left, with the catalog's part alone |

The nodes of the twelve drains also started faster than the others, by a change of their own. Without the fix, `BusyDrainTest.itEndsThoughItsMovesFallOnManyShards` fails.

Both misses are clusters that cannot keep up with the faults. With 16,384 shards, a twentieth of the clients' requests were refused. On two cores the seats themselves did not move, as nodes took each other for dead.

## The audit's requests

At 2,000,000 volumes on 126 nodes, a drain of 14 had the nodes ask each other for rows 8,000 to 16,000 times a second. That was `CatalogWatch`, which looks for a seat of each volume that lists a changed node.
It asked shard by shard, and a shard has only a few such volumes, so nearly each had a request to itself. The shards of one node now share their requests. This was checked only in simulation.
