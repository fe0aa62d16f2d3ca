# Healing and failovers on 66 machines

## The questions

Rejoining, refill, the window on repair and "ask four" were all built and timed on one machine. There a power cut is a killed process, a cut is our own filter, and a datagram is never late.
Four questions need real machines. About 66 are the fewest that give each zone several racks at the full fleet's density of 5,000 seats a node and three nodes a machine.

1. After a zone's real power cut, with one machine dead and one wiped, do writes commit within 15 s of the start, and are cells whole within 30 s? Under 0.5.0 they were whole after 125 s.
2. A promote now asks only some members first. Does its p99 in `waves` stay under 40 ms on a network with jitter? Under 0.5.0 it was 23 to 47 ms.
3. Are all promotes granted when a whole zone is cut off? That has never been played on real machines.
4. Does every write that reaches a majority commit during one-sided and partial cuts by a firewall?

What this run finds should be mended before a run on 1,000 machines, which costs fifteen times as much.

## The run

One run of 9729d2a5 had 183 nodes and 134,557 volumes. The 22 machines of the storms' zone had two cores, and the others one. The network was a mesh of tunnels on those same cores,
with a round trip of about 2 ms and a 1,500-byte MTU. Such machines differ in speed by a factor of 2. Every history verified, with clock errors of 3 to 8 ms.
The [report](../experiments/fleet/results/66-zone-and-power.txt) has all figures. The rollout was only planned, which took 3.3 s, and no agent was run.

```sh
MAX_VOLUMES=1300000 experiments/fleet/prepare kit hosts '--volumes 130000 --nodes 183 --servers 2600 --racks 10 --seed 31007' rollout waves+waves+cuts+deaths zone power
```

| case | result | target |
| --- | --- | --- |
| `waves`, twice: the promotes' p99 | 75 and 81 ms, beside a ping's 11 and 7 | 40: **missed**, and worse than 0.5.0 on other days |
| the returning rack's longest check | 195 and 35 ms | 1 s: met |
| `deaths`: the promotes' p99 | 34 ms | |
| `cuts` | All 2,415 writes that reached a majority committed, and none of the 705 others did during its cut | met |
| `zone` | All 28,500 promotes were granted: p99 0.89 s, longest 1.24 s. The returning copies' longest check took 1.8 s | none over 10 s: met |
| `power`: writes | 12 of 347 that were due 16 to 21 s after the start still failed. Nearly all cells had a quorum at 37 s | 15 s: **missed** |
| `power`: cells | Whole at 82 s, **but 45 never regained a quorum**, and 9 of 3,900 reads failed two minutes later | 30 s: **missed** |
| 67 commands at once | None failed, and the slowest took 2.6 s | |

We had expected the power cut to pass, since its stand-in on one machine is whole in 9 s. Here 45 of the 55 rebooted nodes ended as unwitnessed.

`deaths` has the same waves with no rack of nodes cut off, and less than half the p99. That points at "ask four": a promote that first asks a member in the dead rack waits before it asks the others.
On one machine that wait hides in the queue for the cores.

## Why the zone's return failed

**No witness failed.** That was our first guess, but *unwitnessed* is the best that witnesses can make of a rebooted disk, and all 52 nodes that kept their disks got there. What 45 of them never said is that they had rejoined.

**A few cells could not rejoin.** Three lost members leave four rebooted ones, which are no quorum: one of them may be an old disk that shared a write with just those three. [Trusting witnesses there](five-until-renewed.md) once gave two primaries, so such a cell still waits for a vouch.
We take the 45 cells for such ones, from the advice of `status` and the simulation. Their members were not recorded. If 4% of a zone's machines are lost independently, 0.19% of the cells inside it lose three members and 0.008% lose more, even on seven different machines.

**One such seat kept its whole node counted as not rejoined.** So cells with seven good seats showed six or five, and repair renewed them all once the dead were given up.
A node now says when only cells with fewer than five voters are left. Every node can tell those cells, and counts the other seats in full. No vote depends on that count, so the models are unchanged. `what-if` and rollouts keep the lower count.

| whole cells | before | now |
| --- | ---: | ---: |
| `mass-failure power --dead 2 --wiped 1 --datagrams 1400`, 17,142 volumes, 30 s after the start | 8,917 | 16,793 |
| 180 simulated nodes and 20,000 volumes, 1.2 ms for a message, at 20 s | 10,930 | 17,794 |
| The same with 10,000 volumes and 2.2 ms, which fills the cores, at 30 s | 5,254 | 5,756 |

Each figure is one run. The real ones had five cores of a busy machine, six nodes to a core, and 15 s to settle. They took 21,385 and 13,472 swaps in a minute.
The simulation is `ZoneReboot` with one of 20 machines dead and one wiped. About a tenth of its cells have a dead member. Without the change 47 of its 54 rebooted nodes stalled, much as on the fleet.

**Full cores still miss both targets.** A node was suspect until every partner had answered or had its time, which [has since changed](seat-by-seat.md). In the last row that took 8 to 10 s, with the cores nine tenths busy, and rejoining was a tenth of the requests.
Most were gossip and ticks. Swaps then leave out slow nodes' seats, which must rejoin again, and one of those is enough to put a node's count back. The first two of these changes did not help. The third did by 40 s, but has not been through the tests, so it is only [a patch](../experiments/repair/patient-stall.patch).

| change | result |
| --- | --- |
| 24 requests at a time, not 8 | 19 nodes had their finding at 14 s, not 51 |
| No extra patience for a partner that is known to be silent | 22 at 12 s, not 13, and no gain at 14 s |
| A stall is declared later when answers are late | With two seeds, 5,630 and 7,195 whole at 30 s, not 5,756 and 6,531. At 40 s, 8,792 and 8,716, not 7,860 and 7,214 |

We have no profile of the real machines, so that their cores were full too is an inference.

## How two machines took three members

Only two machines were lost, and a cell's members should be on different ones. So [`LostMachines.java`](../experiments/fleet/LostMachines.java) placed the run's volumes again, on its topology.
5,241 cells had two members on one machine, and **all of them had both copies in one rack**. Such a cell keeps four members in that rack, and the zone's racks had two or three machines.
Every pair of the zone's machines holds three or more members of some of those cells. The median is 42, and the run had 45.

| placement of those cells | wait after the power cut, with two machines lost | wait while the zone is cut off, with one machine dead |
| --- | --- | --- |
| **The other three in the zone** | 4 to 212, for each of 231 pairs | none |
| [The other three in other zones](../experiments/fleet/cramped-racks.patch) | none for 217 pairs, and up to 212 for the rest | a median of 167, for each of 22 machines |

We kept the first. Its wait takes three faults and ends with a `vouch`. The other's takes two, stops four times as many cells, and lasts as long as the cut.
With fewer than four members in the rack, the rack's cut alone would stop copies that can still talk. Four machines in such a rack cure it with no price, so the manual now asks for them.
These are counts of placements. Neither design was run on nodes for this, and a cell that loses three different machines waits under both.

## The questions of a second run

The changes to rejoining have been timed only in the simulation and on one machine, whose stand-in for a power cut had passed before the first run too. So the same 66 machines should answer two more questions. [The full-size run](full-fleet.md) waits for the release's code.

1. Does a zone now return in time, with writes 15 s after the start, and cells with no dead member whole in 30 s?
2. Which cells stay without a quorum? This time `explain` records the members of those that `status` names. We expect volumes with both copies in one rack, where two lost machines can hold three members or more.

## The second run

One run of 0900d118 had the same topology, workload and seed, on other machines. Every history verified, with clock errors of 3 to 7 ms.
The [report](../experiments/fleet/results/66-second-run.txt) has the figures, with every tenth line of the census. `power` now writes for longer and starts its nodes at a fixed time, so its rows compare only roughly.

| case | result | target |
| --- | --- | --- |
| Six machines restart, 15 s apart | All 3,900 promotes were granted, with a p99 of 45 ms. They restarted by the clock, in the order of the rollout's plan. `rollout` itself did not run | |
| `waves`, twice: the promotes' p99 | 136 and 307 ms, beside a ping's 24 and 65 | 40: **missed**, and worse than the first run |
| the returning rack's longest check | 70 and 60 ms | 1 s: met |
| `deaths`: the promotes' p99 | 50 ms, beside a ping's 23 | |
| `cuts` | All 2,415 writes that reached a majority committed | met |
| `zone` | All 28,500 promotes were granted: p99 1.04 s, longest 1.45 s | none over 10 s: met |
| `power`: writes | 7 of 296 that were due 15 to 20 s after the start failed, and 5 of the next 314 failed or were unknown. Of the 2,978 after that, 3 failed | 15 s: **missed**, at 25 s |
| `power`: cells | All but 35 counted as having a quorum at 42 s. They were whole at 74 s, with the dead members replaced. The 35 were still waiting when the run ended. At 30 s, 9 of 9 sampled cells with no dead member were whole, but two samples gave no answer then or later, which we did not trace | 30 s: **not shown** |
| 66 commands at once | None failed, and the slowest took 1.7 s | |

**The stuck cells are the expected ones.** We read `explain` for four. Each had both copies in one rack, three members on the two lost machines, and four rebooted ones. Each named the `vouch` that would free it. The placements had predicted 4 to 212, with a median of 42.

**Counting seat by seat did not bring the zone's return to its target.** Writes due just after 15 s failed at 2.4%, against 3.5% before. One run of each on unlike machines cannot tell that from noise.

**We cannot tell whether `waves` got slower.** The ping's p99 was two and nine times that of the first run, and the promotes' p99 two and four times. Only two builds in turn on the same machines would settle it.
Again `deaths` had well under half the p99 of `waves`, so asking members in the dead rack first remains the next thing to try.
