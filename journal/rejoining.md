# Rejoining after a reboot

## The problem

Under [five until renewed](five-until-renewed.md), a reboot cost a swap in every cell, though nothing in the cell had changed. A prototype's meter put that at 60 datagrams and 15.8 ms of CPU,
with the fleet's number of peers. A zone that returned from a power cut stayed down for minutes. [The manual](../docs/disks.md#rejoining) has the rule that replaced it.

## Options

| option | outcome |
| --- | --- |
| Cheaper swaps, in lanes | A prototype still needed 19 datagrams a cell |
| Catch up from four partners, and nothing more | Two primaries, if a vote from before the reboot waits in a paused client's socket |
| The same, with a boot that partners sync and replies name | Chosen. The prototype needed 1.8 datagrams |
| Also let a rejoined seat vote for takeovers | Not built. Every light accept would have to name boots. Renewal gives that shortcut back |
| Never renew | An old disk can lack whole rows, which only a swap replaces. So renewal stays, as a chore |

## Why it is safe

Four partners have synced the boot, so every quorum has one of them. Either that one names the boot, which voids the seat's earlier replies, or it answered first, and the seat has fetched that answer.
[Spin](../testing/model/README.md#rejoining-and-refill) searches this. Each counter of replies keeps the rule in its own way:

| counter | how |
| --- | --- |
| `Tally`, and so every `Round` and swap | It drops a reply whose boot another reply has superseded |
| `Watch` | A member that knows of a boot in the cell sends no notice that counts, so the watcher reads |
| `TakeoverInquiry` | A rebooted seat never votes for a takeover, so only one run of a seat can keep a claim |
| Lists, and callers of 0.6.0 | They read no boots, and are shown the doubt that the boots stand for |
| Bars | They close the open slot of each cell with a rejoined seat, as for a wiped one |
| `Links.install` | It reads no boots. Its state is already decided, so a holder too many cannot change a decision |

**The first build gave two primaries with one old disk.** The seat forgot a promise, and voted for a late, lower ballot while it was in doubt, which four answers could not use.
Then it rejoined, and a reader counted that vote in full. The model had assumed that a member which knows of the higher promise never shows the vote. Now such a seat shows it as hearsay,
which binds a proposer and decides nothing. That costs a round only where a rebooted member's vote was outbid. A model found it by asking what a refill on an old disk should do with that disk's votes. No random fault had.

**It also let a barred server get a copy, again with one old disk.** A bar counted a rejoined seat in full, since no tally counts its earlier run. But a bar must find every vote, and not only those of a quorum.
A vote that the seat alone had cast is not fetched. It lives on in a paused proposer, or in an original that wakes and rejoins in its turn, and either then overrides the veto. A model found it by reading `bar.pml` against `Coverage`,
and `BarAfterRejoinTest` has both stories. It was seen only in simulation. The price of the fix is that a bar exits with 4 until a rebooted node with over 1,000 seats is renewed. A bar could start that renewal at once, which is not built.

A model took 15 rules out of the Java, one at a time. `RejoinTest` and `RejoinSafetyTest` caught 13. The other two have a second guard: a new generation also deletes the proof, and a partner's higher boot also outbids the node.

## The result

`bench/mass-failure/run.py power`, on four cores of a machine with a load of 40 to 100. The zone had two of them. Each row is one run, and no confirmed write was lost in any.
Times are seconds from the restart. Datagrams are counted from when all nodes listen until all cells are whole. A node had at most 17 peers. These runs came before the next two sections.

| the zone | a machine's cap, datagrams a second | every write within 1 s from | whole | datagrams a cell | swaps until whole |
| --- | ---: | ---: | ---: | ---: | ---: |
| 6 nodes of 5,000 seats, three to a core | 470 | 6.4 | 8.9 | 1.5 | 0 |
| 12 such nodes on 4 machines, six to a core | 700 | 22.0 | 21.7 | 2.0 | 0 |
| 4 nodes of 15,000 seats on those machines | 700 | 5.4 | 8.4 | 0.7 | 0 |
| 12 nodes, as first built | 1,400 | 21.6, 18.3, 26.6 | 38.7, 20.8, 20.3 | 8.5, 3.0, 2.6 | not counted, 882, 646 |
| the same, with only the first fix below | 1,400 | 21.8 | 27.2 | 5.1 | 1,604 |

The cores were the limit: a node takes about 1.1 s to listen, and about as long again both to rejoin and to start its gateway.
**Renewal is put off, and not saved.** In the first run, the three minutes after the cells were whole cost 48 datagrams a cell, with the idle traffic.

## With the fleet's number of peers

[A patch](../experiments/repair/fan-out.patch) treats each peer as 50, which gives each of 18 rebooted nodes about 1,100 partners. Each figure is one run of `power` on eight cores of a 32-core machine, beside others of its kind.

| build | cap | every write within 1 s from | whole | datagrams a cell, idle traffic included |
| --- | ---: | ---: | ---: | ---: |
| As above, without the patch | 1,400 | 5.2 | 6.6 | 1.4 |
| As above | 1,400 | 19.7 | 30.1 | 10.4 |
| | 700 | never | not in 60 s | |
| With the first three changes below | 1,400 | 2.6, 2.4 | 8.5, 8.5 | 3.8, 3.8 |
| | 700 | never, never | not in 45 s, twice | |
| **With all four** | 1,400 | 3.6 | 8.8 | 3.8 |
| | 700 | 8.2, 10.3, 10.3 | 21.3, 24.8, 24.2 | 6.1, 6.8, 6.9 |

The changes were found in a simulation of those links, with 18 nodes, in which a request and a reply for each partner take 4 s at 1,400.

| change | what it gained there |
| --- | --- |
| Only some requests are under way, and each answer starts the next. The window had doubled twice before it heard of the queue | Rejoined at 1,400 in 6.5 s, and not 22 |
| Eight at a time, repeats that go by the median answer, and no round of `CatchUp` beside the rejoin | 5 s. At 700, 17 to 19 s, and not never |
| Requests that are not expected to be answered give their place up after 0.2 s | Not measured apart. It keeps a dead zone from holding up the rest |
| A node whose answers are mostly late reports that as its queue, and spaces its own repeats | With 20 writes a second at a cap of 600, 17.5 s, and not never. With starts spread over 2.5 s, it still collapsed at 600, and took 15.5 s at 700 |

We had blamed the rejoin for the collapse at 700. But once a round trip takes a second, the repeats of 20 writes a second fill the links alone. The gossip and the witnesses of the first two seconds are enough to start that.
Letting *every* late request give its place up made things worse: the median hides one slow machine, so nothing held back the requests to it.

## Large nodes

In `zone-power` at 2,000,000 volumes, 12 nodes of 390,000 seats rejoined 75 to 88 s after the boot, and all nodes used about 25 cores. We had put that down to renewal, and to nodes that stayed suspect.
But the warning of too few witnesses only meant that those were still starting, and no rebooted node logged a cell to mend. We infer that the swaps were those that follow the storm's 400,000 attaches.

A profile had four fifths of the loop in handling answers, which read and parsed a row four times for each. A proof now keeps the slot and generation, and reads the row once, when its answers may be enough.
It compares them with the boots that the node has learned, which include all that they named, so the model's rule is unchanged. Repeats wait by the datagram, and no longer 15 s.
With these and the line of requests, the nodes rejoined after 37 to 39 s. Each figure is one run on 32 cores, with every answer verified. That is still 15 µs for each of a node's 2,300,000 questions, where its look-ups should take about 2.

## Why renewal stays

We tried again to make a rejoined seat whole with no swap. Each thing that the swap does has a model that breaks without it.

| the swap | without it |
| --- | --- |
| closes the slot that was open at the reboot | A lone vote that the disk lost can override a bar (`bar.pml`, `REJOINED_HAS_NO_VOTE`) |
| ends the old seat for callers that read no boots | Two old disks mislead a caller of 0.6.0, however far apart they come (`rejoin.pml`, `IN_TURN OLD_CALLERS=1`) |
| gives a seat that has lost no light promise | The takeover stays off for good (`NO_FLOOR`) |

Closing a slot takes a round in each cell. One round for all of a node's cells would need about five datagrams a partner. But on a narrow link it would leave every cell half voted for seconds, which is [how cells were lost](chaos-losses.md). It was not built.

So the goal of 3 datagrams for a rebooted cell is **missed**. In simulation a renewal takes 3.7 messages and 4.6 KB among 18 nodes. Among thousands it shares few of its 36 messages.
What could change is its pace. At 100 cells a second it filled the simulated links two minutes after the cut, with queues of 714 ms. Now a node renews more slowly the more nodes there are, down to 3 cells a second,
and the queues stayed under 40 ms. A fleet's zone should then take about four minutes more, during which a bar exits with 4. That was not run on real nodes.

## What went wrong on real processes

The simulation showed no swap. Real nodes were slower than its two seconds of patience.

1. Repair renewed cells whose nodes were still rejoining. A seat that missed such a swap had to ask again, and its node took back its claim to have rejoined. That put all its cells in doubt, and began more swaps:
   12,896 whole cells fell to 1,034. Now a node says when it has *stalled*, and repair waits for that. This ended the relapses, and gained no time by itself.
2. When a whole zone is suspect, a seat needs all six partners. One that was too busy for the first request was asked again only with the repeated questions, up to 15 s later, which passed for a stall. It no longer waits for them.
   The first three rows also have repair's window, so this fix was not timed alone.

## A suspect that is cleared late

Repair went by a node's present standing, but callers of 0.6.0 are shown that of its boot. If witnesses or a vouch cleared a suspect just after it drew its boot, repair saw no hurry, and those callers needed all seven answers for two minutes.
The node now says that it rejoined as a suspect, and its cells are renewed at once. That changes when a swap begins and no rule of counting, so `rejoin.pml`, whose swap may come at any time, is unchanged.
Without it, three of the four cases of `RejoinSafetyTest.aCallerOfLevelFourFailsOverAfterASuspectIsClearedLate` get no answer. It was seen only in simulation.

## What had to stay

The wait for members in `RepairNeed` is gone, and `CatchUp` skips its round after a reboot. We expected to delete more.

| part | why it stays |
| --- | --- |
| The check of moved cells | It writes the moves that a crash kept from the catalog, of which rejoining knows nothing |
| `askingThoseInReach` | It keeps a slow newcomer from holding up any swap |
| `Returns` | A node does stall while its zone is still starting, and renewal must wait that out |

A node has one flag for all its seats. So one cell that cannot rejoin has all the node's cells renewed early, unless that cell [lacks voters](small-fleet.md#why-the-zones-return-failed).

## On the full fleet

Among 2,800 nodes, a rebooted node voted after 5.6 s, had asked all its partners 12 s later, and had rejoined 8 s after that. A quarter of the cores was idle.
Each of the two passes is up to 450 requests, eight at a time, at about 0.2 s each. The second is for the cells with a dead member, whose other members were all suspects at first.

| change | why |
| --- | --- |
| Up to 64 requests are under way, while one answer in five is prompt | A queue in the node or its link delays every answer, and slow partners only some |
| A partner is asked again as soon as it says that it is no suspect | The timer waited for the whole pass, and then 2 s more |

**Neither ran on a fleet.** Among 540 simulated nodes with 58 partners each, they gained nothing: 84% of the cells with no dead member were whole at 10 s, against 82%, and at 5 s it was 26% against 45%. That is one run of each, and the builds differed in more.

A storm 5 s after all nodes boot still fails. With 18 nodes on four cores, `experiments/stress/storm.py power:5` left 3,946 of 4,000 promotes unanswered before these changes, and 3,935 and 3,966 after.
We infer that its rack goes before any seat has rejoined, which leaves cells with four rebooted members. Those wait for the rack or a vouch, so only a quicker start can help.

A digest for each partner is [still not built](lives.md#a-rejoin-has-no-digest), so a rejoin costs by the seats.
