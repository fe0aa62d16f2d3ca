# Failovers come first

Mending [no longer waits for a storm](bugs/repair-waits-out-storm.md). The pause on this page now holds for drains and hand-overs.

## The problem

In 0.4.0 repair, moves and their scans sent more in a wave than the promotes did. A wave's p99 was 942 to 1,293 ms, and 772 to 1,119 with repair stopped.
An even storm had a p99 of 20 to 26 ms, where 0.3.0, which held repair back, had 7. [Waves](waves.md) has that profile.

The decision is that a cell with five or more healthy members may wait for a storm, one with four never does, and waves that go on starve neither.

Unless a section says otherwise, real runs had 36 nodes and 2,000,000 volumes on one 32-core AMD EPYC virtual machine, with other tenants on its host.
Each is a single run. Simulated runs are of `CrowdedPool`, whose cores serve messages in the order of arrival. [The benchmark](../docs/benchmark.md) has the current figures.

## When other work runs

| option | result |
| --- | --- |
| Slow down by the rate of failovers (0.4.0) | Repair runs throughout the storm. An even storm's p99 is 20 to 26 ms |
| Hold repair for as long as failovers come (0.3.0) | 7 ms, but it misses the target that waves starve nothing |
| **Pause for the storm and its lulls, and take a turn of 5 s after each 8.5 s** | No swap began in the first 9 s of an even storm. Its p99 was 11 ms, and 4.3 ms once the load generator had a loop for each core |

These rows are of different commits, and nodes and clients became cheaper in between. So they do not show what the pause gains by itself, and we have no paired run that does.
Within one run, other work had a p99 of 2.4 ms before the storm, and of 13 to 20 ms in the three seconds in which repair caught up.

The lulls count as storm because a swap that begins in one meets the next wave. Members tell drivers of their storm, since a driver that the waves pass by still sends its work to nodes that they hit.

`experiments/repair/timeline.py` gave these at `ed3a216`, with seed 9401. The figures of 0.4.0 are from its own benchmark, on another host.

| case | 0.4.0 | with the pause |
| --- | --- | --- |
| `waves`: the longest check, with the rack's 60,000 deposed primaries | 750 to 1,427 ms | 143 ms |
| `waves`: the attaches' p99, and the promotes' | 277 to 578; 803 to 937 ms | 103; 332 ms |
| `zone-death`: the longest promote, and the longest of other work | 929; 8,287 ms | 57; 89 ms |
| `stale-discovery`: reads unanswered, and the longest wait | 8,121 | none; 8.4 s |
| 4,900 seats of a dead node are whole, on 12 calm nodes | 3.8 s | 3.8 s |
| The same during a storm | 3.3 s | Nine in ten by 11.8 s, when the rack returned |

**A pause must not reset the line of drivers.** Each pause sent every member back to its own cells, and one turn is too short to reach the end of the line. With five members that
could not reach the only spare node, 18 of 404 cells were still short after 300 s of simulated waves. A member now keeps its place through a pause, and only gives
those ahead their time again. The same cells are whole after 70 s, which is one place in line for each turn.

## How fast a turn goes

In `stale-discovery` no read waited over 231 ms in the four seconds before repair's turn. In the turn, the median rose from 5 to 250 ms. Half of the nodes were
still draining, two were dead, and the turn began 4,000 swaps a second on a machine that was nearly full.

The simulated case has 18 nodes on 6 cores, 1,600 requests a second, of which a quarter are promotes, and two deaths. Its figures are the promotes' p99 in the turn.

| option | simulated, with 8 ms when calm | with 13 ms when calm | `stale-discovery`: the reads' p99, and the longest |
| --- | --- | --- | --- |
| The usual pace, which falls with the square of the loop's lateness | 72 ms | 187 ms | 924 ms; 8.4 s |
| With the fourth power, and one write of a shard a second | 63 ms | 146 ms | 305 ms; 4.5 s |
| **Also no floor under the pace of cells with five members** | 42 ms | 60 ms | see the benchmark |

The second real run also had a cheaper load generator, so not all of its gain is the pacer's. Its turn still began 80 swaps a second on each node, which is exactly the floor for cells that lack two members. That led to the third row.
With the third, on five cores of a busy machine, a dead node's 5,000 seats were whole after 4.8 s on a calm fleet, and after 13.3 s in a storm that went on.
Another such storm, with the machine busier still, had a few cells left at 14.8 s. So the target of 15 s has little room.

We did not give drains the longer pause of moves, which would only put the same turn off. Nor did we for telling the catalog, since a cell that has just left a dead zone must be found.

## Renewal after a reboot

Writing `StarvationTest` in terms of clients' waits showed a fault that its count of swaps had hidden. Two of seven nodes are dead, one has rebooted, and a fourth needs 1 ms for each message, so every quorum needs the slow one.
Clients waited 3 s while the 2,000 cells were renewed.

A renewal began with a light ballot, which a rebooted seat never promises. The other four did, the rebooted one refused the vote, and after 50 ms the driver gave up on the slow one.
Its next ballot met its own votes and left the cell to the driver that shares no messages. That sent the slow node 700 requests a second.

| option | clients' p99 | result |
| --- | --- | --- |
| As it was | 3.1 s | Renewed in 15 s |
| Batches that start at one datagram, and shrink for a slow node (`experiments/repair/slow-start.patch`) | 2.7 s | Not kept |
| No floor under the pace of cells with no slack | 3.1 s | Not kept. We had wrongly blamed the slow node's own driving |
| **Begin with a durable ballot, and wait for votes that can still make the quorum** | 90 ms in the worst second | Renewed in under 4 s |

On a rebooted zone of 32 nodes, four to a core, the same change took a swap from 36 to 40 messages to 26 to 28. The promotes' p99 fell from 318 to 480 ms to 249 to 284, over three seeds.

**A swap needs a quorum that can be reached, and not just four members.** With rebooted seats, four were often too few, and such swaps were begun again three times a second. Beside one slow machine,
a zone's renewal had not ended after 130 s, and now ended in 80. That time varies from 65 to 80 s by seed. Every cell commits long before, and the rest is the slow machine's catching up.

**A newcomer steps in too.** A node with no cell in need stopped watching its drivers until the next change among the nodes. If it then got a seat in a cell that was mended only in part, its turn passed unused.
The worst of four seeds fell from 12.8 to 9.3 s. We first blamed members that reset each other's patience, but counting idle checks in place of idle time changed nothing.

**After a cut**, the returning nodes hear that their neighbours were silent before they hear of their return. For a second they counted up to 1,130 cells as without a quorum, in a zone that has 1,000.
They now leave such cells out for 5 s. The nodes that stayed count as before.

## A power cut with three nodes to a core

`experiments/repair/reboot.py` restarts 15 nodes with 5,000 seats each on 5 cores, which the load generator shares. They serve no HTTP. Times are from the start, and each is one run or a range.

| variant | first grant | every promote is granted within 1 s from | all renewed |
| --- | --- | --- | --- |
| 0.4.0, which renews nothing here | 8.2 to 11.1 s | 11.0 to 13.6 s | |
| Before the changes to renewal | 7.8, 9.2 s | 13.4, 14.0 s | 23, 24 s |
| The same, with strings joined by `-XDstringConcat=inline` | 8.5, 9.6 s | 12.7, 12.8 s | 22, 23 s |
| The same, with the compiler at normal priority | 9.3, 9.6 s | 11.8, 12.1 s | 21 s |
| That, and the usual compile thresholds | 7.9, 8.6 s | 10.1, 11.1 s | 20, 21 s |
| The same as before, with an archive of classes | 5.7 s | 11.7 s | 21 s |
| **Now**, in four runs | 6.1 to 8.7 s | 10.3 to 13.6 s | 20 to 23 s |

**The target of 10 s is missed**, and that of 2 minutes is met. By 10 s a node has used 0.8 s of CPU on its main thread, 1.6 on its loop and 0.6 on compiling, and three of them fill a core.
No warm-up runs by then. No single step stands out: the node loads about 4,200 classes, of which 1,200 are made at run time for lambdas and method handles, and then interprets its first passes.

[A quicker start](quick-start.md) later took up the archive and the compiler's priority.

On a real fleet, 0.4.0 took live nodes for dead 15 to 25 s after such a start. We tried holding for 5 s any node that falls silent within a minute of its rack's return.
That also delays the repair of a real death, which `HealthTest` forbids, so it was dropped. 0.4.0's warm-up ran in those seconds, and now [comes in short spells](cheap-node.md), but we have not shown that this was the cause.

## One pass over the rows

`Replicas.pass` now holds the only cursor, in place of six. Each user gives it a pace. Repair's search, catching up and the index of names take theirs from the pacer, and the scrub has its period.
A survey, a listing and a rebooted node's catching up go at a steady pace, since someone waits for them. Recovery's search keeps its own cursor, which travels to the asker and back.

## What is still missed

| target | measured | why |
| --- | --- | --- |
| No stale read waits 1 s | 4.5 s, before the last change to the turn | The long waits all began in or after the turn. They were [held in the client](overload.md#a-little-too-much), which has been changed since |
| 40,000 writes a second with a p99 under 50 ms | 30,000, at 23 ms. At 40,000 it was 800 ms, and 48 went unanswered | No background work runs then. At `ed3a216` a write cost the nodes 410 µs and the client 220, which is 25 of 32 cores, and nearly all of the wait passed before sending |
| A needed node that is swamped recovers | In simulation, one that takes 5 ms for a message and is 60% busy did not | A rebooted member's catching up pushed its queue past 1 s, and clients' repeats kept it there. That core has no lanes, unlike a real node. It was still so a minute later, also after the changes to renewal |
