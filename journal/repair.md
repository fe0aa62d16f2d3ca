# Repair

The throttles on this page were [replaced by batches and one pacer](cheap-repair.md).

## The problem

A dead node leaves thousands of cells a member short, and they must be whole in 10 s, plus 1 s for each further 10,000.
The death often comes with a storm of failovers, whose waits matter more than repair does. A node may hold millions of
rows, and must cost nothing while idle.

## Choices made by reasoning

The alternatives here were not built or measured.

- **Members drive, not a coordinator.** A coordinator needs an index from nodes to cells, and must itself survive the
  fault. The survivors already hold the rows. Placement is a pure function, so two of them plan the same swap, are granted
  the same seats, and the second Reseat is merely refused.
- **Passes over the table, not an index by node.** An index would add seven entries to every row for an event that is rare.
  A pass takes 256 rows at a time, and only a change among the nodes starts one.
- **Others step in when progress stops, not after a fixed time.** With a fixed time, a long backlog would bring in all six
  members to repeat each other's work. Every member sees the Reseats of its cells, which is a free signal of progress.
- **The census is adjusted, not recounted.** A pass counts each row as it was when the pass began, with the changes since on
  top. So it needs no quiet moment to be right, and asking costs nothing.
- **No batching of swaps.** The transport packs small messages together and the log shares syncs, so each swap sends its
  own. That reached about 16,000 swaps a second on 11 loaded nodes, which is enough.
- **A seat with no state has no name**, so the catalog cannot be asked about it. Dropping it after a timeout would be
  deleting what merely looks empty. The node asks all others instead: a listed cell has at least four holders.

## Yielding to failovers took seven tries

Retry hints alone come too late: a node refuses only when its queue is full, and by then failovers have shared the disk and
the cores with repair for a while. So a node that sees failovers slows down by itself.

1. A storm was 100 failover requests a second at one node, and the zone's nodes shared 1,000 swaps a second. On real
   processes, with 172,000 volumes on 12 nodes and 516 promotes a second, repair ran at about 2,800 swaps a second, since
   each of three zones took its own thousand. It rose to about 16,000 when the promotes ended. 102,051 seats were whole
   16.8 s after the kill, against a limit of 19.7 s. Small cases were not slowed: 4,958 seats in 3.3 s, of which 1.8 s
   passed before the first swap.
2. By arithmetic, on 132 nodes the zones at the edge of a real storm would sit near that threshold and might repair at full
   speed. So it went to 40 a second, with the thousand shared by all nodes. The same arithmetic then showed that a mere 60
   promotes a second would hold a node of 11,600 seats past its limit. That version was not measured.
3. What matters is the size of the storm over the cluster, so the threshold is now a node's share of about 1,000 promotes a
   second. The run with 172,000 volumes still counts as one. Its promotes' p99 was 21 ms, against 97 ms in the first try,
   and the seats were whole in 20.8 s, which misses the limit by 1.1 s. Both are single runs on a machine busy with other
   work, so the gain is uncertain. It was kept, since the wait of a failover ranks higher.
4. In the full storm even that trickle showed in the p99, so repair came to [wait a storm out](speed.md), for up to 12 s.
   That held small repairs and cells with no slack too, and they were then let through. Nodes outside the dead rack's zone get
   about a quarter of their share of the failovers and missed the storm, so the threshold fell to 400 promotes a second.
5. Now the 516 promotes a second were waited out like 6,000: 100,000 seats were whole in 20.8 to 24 s.
6. So storms have two strengths. A heavy one is waited out. In a light one repair runs at just the rate that its aim needs.
   A node that has seen one heavy quarter second stays put until the storm ends, which keeps the other zones still: at 3,750
   promotes a second on 36 nodes, all 35 live ones called it heavy within the first half second.
7. That left a small rack's storm to share the machine with the repair of the rack's own node. The rate cannot tell such a storm
   from scattered failovers, but the promotes can: they all leave out copies of one rack. Sixteen in a row make a storm heavy.
   We first looked at the deposed primary's rack, to no effect: in half of the promotes it is the secondary that died.

| `storm --volumes 60000 --failovers 4000`, 12 nodes | Promote p99, ms |
| --- | --- |
| Judged by rate, or by the primary's rack | 35, 41, 74, 80 |
| **By the rack that is left out** | 4, 5 |

The default `storm` then took 13.3 s to replace its 11,600 seats, as the busier drivers crossed the line for waiting. So the line
went from 12,000 to 16,000 seats: whole in 9.8 s, for a promote p99 of 31 ms in place of 13. The next table is for scattered failovers.

| `node-death --volumes 172000`, 8 cores, one run each | Machine's load | Whole after, s | Promote p99, ms |
| --- | --- | --- | --- |
| Every storm waited out | about 40 | 20.8 | 4 |
| Heavy from 6,400 requests a second | 70 | 21.8 | 28 |
| That, with a quick pass and no ramp after a light storm | 90 | over 25 | 30 |
| **Heavy from 10,000** | 105 | 19.9 | 51 |
| That, later, on the same seed and twice on another | 40 | 23.3, over 25, over 25 | 50, 52, 56 |
| That, on a third seed, with step 7 | 40 | 21.8 | 42 |
| Every storm waited out, in the minutes of the slowest runs and on their seed | 40 | over 25, with 48,000 cells left against 9,000 | 5 |

The second and third rest on a wrong guess, that a promote is 7 requests. It is about 10, so half of the nodes still waited.
The later rows show the machine more than the code: the same commit as in the first row now made 4,500 swaps a second, and not
16,000. The cores were full, and a profile was flat: sending 13%, collection 8%, decoding rows 7%, the catalog about 6%. The price
of the choice is plain: beside a large repair, a light storm's promotes wait tens of milliseconds and not four. We paid it
because the aim for repair has no exception for a few hundred failovers, and the aim for waits is set for a rack's thousands.

**A storm with no end.** Knowing a storm by its rack made `UpkeepTest` fail: its client fails 20 volumes over without a pause, all
between the same two servers, and a drain made no progress for 60 s. We reproduced that, with 84 replicas left. Any steady 400
promotes a second could always have done the same, as only urgent repair had a limit to its wait. A storm now ends after 30 s, three
times a rack's. Letting only drains trickle would have left hand-overs and the catalog's audit waiting. The price: a real storm
that falls into such a load gets no room made for it.

## Why the soak lost cells

Thirty minutes of `chaos` (seed 90417) wipe or roll back 79 disks and cut a rack's power 44 times. On 0.1.0, with 8 cores,
1,534 of 20,064 cells ended with no quorum, and 7,497 operations went unanswered. No answer was wrong.

A cell is stuck for good when one seat is void and three more are void or suspect. The workload does not wait for repair: 23
times, a fourth node loses its disk or its power within 22 s of the first one's return, and once within 7.7 s. Cuts take part
of those seconds away. So it never exceeds the promises by itself, but only a repair that wastes no time stays within them.
These wasted it:

| Cause | Change |
| --- | --- |
| A retry ranked behind all first tries, even for a cell with no slack | It keeps its rank |
| One silent newcomer failed a whole swap | A repair goes on with the seats that were granted |
| Tries that would time out filled the window | They have lanes of their own |
| Deaths that came one by one added up to an outage, which is held for a minute | A node that has been down for 2.5 s counts towards none |
| A storm held every cell | Cells with no slack are never held |
| Each swap left a receipt, so rows and messages grew until a cell had 64 | A Reseat leaves none. It is known by its generation |
| A node took itself for cut off for 4 s after the cut healed, which is most of a gap between faults | It asks again at the first heartbeat |
| Offers that a dead node had missed limited it to one swap at a time on its return, and its renewals went round the retry queue | A node that returns starts afresh |

With the first six, 56 cells had still lost their quorum by minute 12. With the seventh, 2 had by the end, at a load of 400. We
first took that for a lack of CPU, and it partly was. But they stuck while two racks had lost only each other, and the
simulator, which has CPU for free, showed two faults there:

| One node cannot reach two others; 3,000 cells, 3 seeds; seconds until whole | A node dies | One of the two is wiped | It and another reboot |
| --- | --- | --- | --- |
| As it was | 16 to 18 | | |
| A driver takes another newcomer when the best has no room | 6 to 8.5 | | |
| **And no repair probes a node that is silent** | 3.5 to 4 | 5 to 11 | 16 to 24 |
| **And those next in line step in together** | 3.5 to 4 | 3 to 4 | 6 to 7.5 |

Stand-ins had taken over one at a time, because each one's first swap was progress to the others, who then waited 2 s more. Now a
member resolves to step in half a second before it does. Handing a failed cell to the next member by message was considered, and
not built: under overload every try fails, and it would double the work.

That did not win the race. Two excerpts of the same stretch ended whole, but the next [full run](independent-check.md) left 4
cells stuck in it, and 2 operations unanswered. There four nodes lose a disk or their power in 10 s, and about 1,000 cells were
still short when the third did. On 8 cores the 15 nodes made some 3,000 swaps a second there, and 5,000 in the excerpts. A cheaper
swap is what is left to try: it takes 31 requests, and the profile has no one hot spot. Another seed, on which five nodes lost a disk or their power within
6.5 s, left 456 cells waiting for an operator. That is faster than the 10 s that a repair is allowed.

## A zone that could not return from a power cut

On few cores, rebooted nodes warmed up their code, compared their cells and were offered thousands of seats at once. Offers
timed out, each failure was retried at full rate, and the nodes missed heartbeats and were replaced, which added more work.
A rate cannot prevent that, as it goes on starting swaps however few end. What did:

- **A window on the swaps under way**, narrowed when they queue. Latency alone was our wrong first sign: a jittery network
  halved the speed of renewal in the simulator. It now takes a member's own report, or a busy loop as well. A tighter
  window cost a large repair a sixth of its rate, and gained clients nothing that showed.
- **A limit for each node that misses offers**, so that only the cells which need that node slow down.
- **Cells with slack yield to rebooted nodes.** Idle nodes had filled their queues with renewals that could wait.
- **Renewal before the warm-up**, and [a wait](failure-detection.md) for a node that keeps coming back.

Retry hints had a throttle of their own, which halved the rate. A node reports its queue well before it refuses, so a hint
now only halves the window. Each control that is left has one job: the rate yields to storms, the window to queues, the
limit to one silent node, [rests](scale.md) to a machine that has no CPU to spare, and [pauses](many-drivers.md) to a large cluster.

## What the tests found

The scrub let whichever member visited a cell also start its move. A test that counts swaps saw two members drive the same
one, ahead of the delay after an attach. Only the first driver starts moves now.

A first check that a cell follows its copies counted its members in the new zone, and failed on a cell that had two there from the
start. Eight cells, one of them like it, all took the right shape, so the check now asks for that shape.

## Known limits

- A cell whose volume has promoted and not yet attached is not rebalanced, as nothing records where the second copy was.
- One or two silent nodes are replaced at once, even if they are a whole tiny rack that is only cut off. The seats go back
  20 s after it returns.
- Four reboots and wipes that outrun repair leave a cell waiting for an operator. No rate can rule that out.
- A crawling disk is given up only after 11 s, so its cells are whole later than a dead node's.
- In one rolling power cut 24 cells were not yet counted whole when the workload ended. A longer run did not show it again, so we
  do not know whether they were waiting for a stand-in or miscounted.
- Divergence is reported, not mended: nothing says which of two states is the true one.

## Figures with the throttles

Each row is one run of a [workload](../docs/workloads.md) at commit `820cf0e`, with 12 nodes and the load generator on 8 cores of a
32-core AMD EPYC machine, which other work kept at a load of 30 to 100. Times are from the replay's `health.csv`, sampled twice a
second. Every history verified. The aim for a dead node is 10 s for 5,000 seats, and 1 s more for each further 10,000.

| Workload | Cells whole again | Unanswered |
| --- | --- | --- |
| `node-death --volumes 8600`: 4,900 seats | 3.8 s after the kill | 0 |
| `node-death --volumes 172000`: 103,000 seats | **21.8 s, against an aim of 19.8** | 0 |
| `second-death --volumes 8600`, 2.9 s apart | 5.8 s after the first kill; the aim is 15 | 0 |
| `paused-node --volumes 8600` | 2.8 s | 0 |
| `slow-disk --volumes 8600 --spread-ms 20000` | 12.3 s, as the disk is given up after about 10 | 0 |
| `machine-death --volumes 8600`, 24 nodes, two a machine | 3.8 s | 0 |
| `storm`: the rack's one node has 11,600 seats | 9.8 s, during the storm | 0 |
| `silent-zone`; `silent-rack`, on 27 nodes | under 2 s after the return, with no swap | 0 |
| `rack-death` of three nodes, on 2 cores | 610 s, of which 600 are the hold | 0 |
| `one-sided-cut` | 5.3 s | 0 |
| `partial-cut`, `split-zone`, `lossy-cut`, `flapping-cut`, `members-apart`, `racing-copies` | no swap | 0 |
| `lost-replies`, `drain` | by the end | 0 |
| `old-disks`; `empty-disks` | 5.3 s; 12.8 s after the last cut healed | 913; 923 of 11,700, sent while six nodes were away |
| `kill-all` | 4.8 s after the restart | 0 |
| `power-loss` | 5.8 s after the storm's rack returned | **490 of 9,030, with 138 of 600 promotes** |
| `rolling-power-loss` | **all but 24 when it ended**, 7.7 s after that. Run on for longer, all in 4.8 s | **245, and 507, of 9,070** |

The large repair is bound by CPU: the cluster made 5,000 to 8,000 swaps a second, and has made 16,000 on a quieter host. In the
power cuts the rack dies 5 s after the restart. Twelve JVMs on 8 cores need most of that to start, so the cells that have a member
in it [wait for its return](../docs/disks.md#rejoining).

`experiments/repair/operate.py` does what a workload cannot, under load, with 8,600 volumes. One verified run, at `21aefc3`:

| Step | Time |
| --- | --- |
| `repair stop` holds 4,700 cells short, and makes no swap. From `repair start` until they are whole | 2.8 s |
| A node with a damaged log rejoins | 4.0 s |
| Three added nodes hold 3,000 seats each, of the 3,900 that they end with | 21 s |
| `drain` moves 4,200 seats; after `undrain` nine tenths are back | 2.9 s; 9.2 s |
| A cell follows an `attach` to another zone | 9.5 s |

## Details as of 0.9.0

The manual has the short form of these.

### A swap that was left half voted

Repair finishes such a swap within seconds, or decides another in its place. A client that meets it first does the same.

Unless the cell is [anchored](../docs/disks.md#anchored-cells), a swap ends the [refills](../docs/disks.md#refill) of the seats that it keeps, so one that is decided late could leave the cell without a quorum. A member therefore vetoes a swap that would end a refill and leave fewer than four live seats.
If the swap costs the cell more than one running member, the member first asks the swap's seats, and four must answer. The proposer of a vetoed swap looks for a quorum without its voters.

| the members that have not voted | what happens |
| --- | --- |
| are a quorum | The swap is dropped. A caller that cannot reach that quorum waits until another has done so |
| would be a quorum with the absent members | The cell answers nothing until they return, or for as long as repair holds a rack: 10 minutes, or as set by `tidepool hold`. That time does not run on the small side of a cut. `status` shows only that members are missing |
| are too few even so, or that time is over | The next request finishes the swap. The cell has no quorum then, and `status` says so |

### The hand-over

Between steps 2 and 3, only the old set of members knows that the cell has moved. So a former member is needed until the cell is *handed over*, which means that:

- 4 of the new members have synced the new state, and
- the catalog has the new location.

Each former member sees to both conditions itself, and tries every 5 s until it succeeds.
A caller that meets such a cell carries the state to the new members too. `status` is not healthy while a node cannot hand a cell over.

A draining node takes no new cell. It counts each of its rows as a seat until that cell is handed over, or the catalog says that the cell is not in use.
`drain` and `remove` succeed only when the node has counted all its rows and found no seat. A node on an empty folder would find none either, so both commands also check that neither the other nodes nor the catalog still name the node.

### Scrub and clean-up

The scrub visits each of a node's cells within about 6 hours, and begins anew when the node restarts. It finishes undecided slots, brings members up to date, and corrects the catalog.
If two members have different states for one slot, the scrub logs that and raises an alert. It overwrites neither state.

A *leftover* is a row of a cell that no volume uses. It comes from an interrupted `create`, a `create` that lost the race for a name, or a `delete` that the node missed. Leftovers are neither counted nor mended.

A node finds leftovers by asking the catalog. A new cell becomes a leftover if it has had no name for 25 s, so a slower `create` has to make another cell.

A row that is no longer needed is kept for at least 10 minutes. It is dropped only once the cell's members or the catalog [prove](leftovers.md#details-as-of-070) that nothing needs it.
