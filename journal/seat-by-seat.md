# Catching up seat by seat

## The problem

After a zone's power cut [on 66 machines](small-fleet.md), writes failed for 25 to 37 s. The earlier simulations of it had no clients, and counted whole cells.
`ZoneWritesFigures` adds 40 writes a second to the zone's own cells, with one of 20 machines dead and one wiped. At 1.7 ms for a message, its writes were slow for 25 s too.

A rebooted node was suspect in *every* cell until *all* its partners had answered or had their time. It asks about 170, eight at a time, and each answer waits in a full core's queue.
Meanwhile a cell that lacks one member stops if two of the rest are suspect, and one that lacks two stops if any is. Their callers' requests, mostly repeats, then took about a quarter of the cores.

## The decision

What a seat may have lost is with the members of its own cell. So it now counts as unwitnessed once the witnesses have spoken and *those six* have answered or had their time.
`catchup.pml` always had just one cell, so the wait for other cells had no part in its safety.

Nothing is stored or sent for this. A crash ends it along with whatever was fetched and not synced, which the model checks. A seat whose cell has changed members since the node began to ask waits for the whole node, as before.
`SeatBySeatTest` has the gain, and two old disks that lose a write if the seat waits for nobody.

## What it gains

Each row is one simulated run of 180 nodes and 10,000 volumes, before and after. The machines start within 6 s, and a write fails after 10 s. We looked at these seeds while we chose the change.

| ms for a message; seed | failed writes | nine in ten take under 2 s from, s |
| --- | --- | --- |
| 1.7; 1 | 271, 202 | 24, 18 |
| 1.7; 2 | 235, 155 | 20, 18 |
| 2.2; 1 | 973, 882 | neither in 36 |
| 1.2, and twice that on two machines; 1 | 230, 191 | 31, 31 |
| the same; 2 | 196, 164 | 33, 33 |
| 1, and twice that on two machines, with starts over 20 s; 3 | 437, 363 | neither in 36 |

Two new seeds, 71 and 72, at 1.7 ms and with the final code, had 317 and 337 failed writes before, and 217 and 255 after.

**So the target of 15 s is still missed on full cores.** The census also goes by whole nodes, so it now counts some cells as without a quorum that do commit.

## On real processes

**They showed no clear gain, and perhaps a cost.** We ran `mass-failure power --dead 1 --wiped 1 --datagrams 1400` six times each way, in turns, with six nodes to a core on a busy machine.
Its probe was changed to spread its 20 writes a second over 20 clients. A write fails after 2 s. No confirmed write was lost.

| | before | after |
| --- | --- | --- |
| writes that failed, of those begun 8 to 32 s after the start | 76, 23, 56, 76, 12, 254 | 29, 229, 45, 48, 30, 69 |
| every write takes under 1 s from, s | 20, 19, 21, 23, 17, 47 | 23, 37, 25, 24, 20, 25 |

The median of the failures fell from 66 to 47, but the last slow write came later in five of the six pairs. We did not trace that. In each side's worst run the host was slow, and a node's start took about 40% more CPU.
A node there has only 23 partners, so it has little to gain. [On 66 machines](small-fleet.md#the-second-run) one run could not show a gain either. So the change rests on the simulation.

Two other things hold writes up there, and neither was changed:

- Once most cells have a quorum, the nodes load HTTP and gRPC, which takes a third of the cores for six seconds. Repair begins at the same time.
- A single client has one round under way while the nodes report queues. The unchanged probe thus refused nearly all its own writes as overloaded for 8 s, with hints of up to 20 s.

## One slow machine

In the rows with 1.2 ms most cells commit after about 9 s, where they took 11. The rest have a lost member and another on a slow machine, whose socket overflows, and whose nodes stay suspect for over a minute.
A quarter to a third of its load is repair's requests, from many drivers that each send few. The fleet had such a tail too: a few living nodes missed the census for 28 s.

These were tried with 1 ms for a message and seed 1, on top of the change. None ended the tail, so they are only [a patch](../experiments/repair/slow-rejoin-trials.patch).

| option | failed writes |
| --- | ---: |
| None | 177 |
| The node's own zone is asked first | 156 |
| A partner that reports a queue is not asked again | 168 |
| No swap is tried in a cell that lacks a quorum while a member rejoins | 173 |
| Repair probes a rebooted node less often | 168 |
| A request's patience allows once for late answers, and not twice | 183 |
| The first and the last together | 141 |
| Repair and refill are stopped, which is no option | 76 |

We had expected most from asking the own zone first, since only its cells lack a quorum. But its nodes are the slow ones. In the five runs of the first table it was better twice and worse three times.
