# Disks died faster than repair replaced them

**Found by** a model that tested repair with `workload chaos`. The fixes below were not enough, and [later ones](../deaths-in-a-row.md) ended `CrowdingTest`'s losses.

**How it showed.** Both runs had `--nodes 15 --servers 90 --rate 100`, at `77a28170` on six cores, through `experiments/soak/run`.

| run | requests | cells |
| --- | --- | --- |
| `--seed 11 --duration-ms 1800000 --volumes 2000`: 3,091 faults, with 82 lost disks | 209,047: 200,025 ok, 8,965 refused, 42 failed, 15 unknown. None of 49,840 confirmed writes was lost | All 2,064 ended whole |
| `--seed 7 --duration-ms 610000 --volumes 20000`, with the machine's load at 130 to 190 | `verify` passed all 144,476 | 162 of 20,064 were lost |

Of 124 lost cells that were traced, each had lost four or more disks, 102 of them four within 27 s amid cuts. Seven had no slack for about 32 s before their fourth loss, amid more cuts, while thousands of other swaps ran.

**The trace.** Those logs name no cells, so why these seven waited is not known. A second model replayed seed 7 on real nodes that were patched to log each try, on six cores of a less busy machine.
No cell was lost, but one went 18 s with three lost disks. So it cannot be said that repair had no chance. These waits showed there or in the simulator:

| wait | evidence | now |
| --- | --- | --- |
| A driver left a node alone for up to 8 s after each late answer, even between the steps of a swap with no slack | Real: rests of 4 to 8 s followed pauses and slow disks, and such swaps took up to 12 s. Simulated, with one member 400 ms away: 10.8 s | Fixed, unless the node says that it is swamped. That seed takes 1 s |
| A contended swap with no slack queued behind those of other cells in `RoundGate`, and could be turned away for one | Real: swaps with no slack stayed open for up to 24 s, and one cell failed nine in 11 s. That fits the gate, which was not itself logged | Such swaps have their own gate. They still wait for each other |
| The swap needs all four members that are left | Real: cuts and a pause took one away for most of those 18 s | No quorum, so no chance |
| Only a member drives, and it must reach the other three | Simulated: two cut links stop the repair, though other nodes reach all four | Fixed from protocol level 4: `StepRelay` takes the steps through a third node |
| The next driver waits longer among late nodes, and while a zone returns | Real: 8 s for each place in line, in place of 2 | Fixed by C below, unless a zone returns or a member is swamped |
| The members hear late that nodes were wiped | Simulated, three at once beside a far node: 9 s on one seed of three. A wiped node announces itself only once it has the roster, which takes a round trip for each group, and it had drawn the far seed | Fixed by B below |

**Not shown.** That other drivers' batches for cells with slack crowd such a cell out at a member. They do add to the late answers and the swamping above.

**On real nodes the fix saved no cell.** These are single runs of seed 7. Each pair ran side by side on the same six cores.

| run | before | after |
| --- | --- | --- |
| 4,000 volumes, rate 20, 125 s: median time of a swap with no slack | 1,254 ms | 72 ms |
| The same: cells lost | 0 | 0 |
| 20,000 volumes, the first 162 s, with the cores overwhelmed: cells with four lost disks | 848 | 908 |
| The same: swaps | 14,935 | 12,550 |

One pair cannot tell whether the last two rows are noise or a cost. Another run with the fix shared its cores with builds and tests, had lost 77 cells after 455 s, and was stopped.
Contended swaps still failed there after 2 s each, as the gate's refusals do.

A third model ran three more pairs of unpatched builds, with 20,000 volumes for 300 s on four cores each. `verify` passed all six, but both builds collapsed after about 220 s. That shows no gain, and does not rule out a cost.

| | before | after |
| --- | --- | --- |
| cells with no quorum at 150 to 195 s | 36, 20, 48 | 50, 95, 7 |
| the same at the end | 6,851, 7,327, 10,330 | 11,861, 8,306, 11,407 |
| cells lost, read only in the third pair | 6,467 | 2,713 |

**Where the work went.** A fourth model ran seed 7 on nodes that were patched to count messages, sample stacks and log each swap: 20,000 volumes on four cores of a busy machine.
The nodes' loops took half of the CPU, and compilers and syncs about a sixth each. A fault calls for some 9,000 swaps, and one comes every 7 s. In the worst minute the cluster made about 500 a second, so these cores cannot carry the run. Rival drivers repeated only 2 or 3 swaps in 100. These made it worse:

| waste | now |
| --- | --- |
| A cell with four wiped members passed for one with no slack, in case they had only rebooted. Its members retried it every 300 ms, ahead of all that could be saved | Fixed: it counts as in doubt. Simulated, 3,000 lost cells cost 1,056 requests in 10 s, and cost 28,416 |
| A cell that lacked two members was slowed up to 100 times, and waited for wiped members, which run cold code | Fixed: its driver's load does not slow it, and it replaces a wiped member that is slow. Simulated: 1.5 s, in place of 23.5 |
| A cut leaves groups of swaps half voted. Each then goes to the single-cell driver, whose gate turns most away. Several traced cells failed so, 2 s at a time, until they were lost | Fixed by A below |

These pairs had the same faults for 300 s and 12,000 volumes. The two patched builds ran at once, on three cores each. Cells with four lost disks were counted from the log of swaps, which misses a killed driver's last 0.1 s.

| the second build | before | after |
| --- | --- | --- |
| These fixes, with A and B below | 968 | 298 |
| With A to C, but C not yet sparing swamped members | 1,711 | 1,399 |
| The same with D and E, twice | 301, 138 | 132, 68 |

Only the pair with A and B ran to its end. `verify` passed both, and 2,841 and 1,122 cells ended with no quorum. Single runs prove little here: with 20,000 volumes the old build lost 304 cells once, and 1,661 the next time. No run of 30 minutes was repeated.

**Further changes.** A to C are kept, and D to G are not.

| change | result |
| --- | --- |
| A. A batch finishes a half-voted swap itself | Four fifths fewer swaps went to the single-cell driver |
| B. A wiped node takes the roster from the seed that answers first | All 30 simulated seeds were mended within 2 s. Five had taken 6 to 29 s |
| C. With no slack and no swamped member, the next driver's clock always runs, and a turn is 2 s | With D and E, the longest that a saved cell went with three lost disks fell from 60 and 65 s to 31 and 26 s |
| D. A contended swap with no slack waits in line beside a swamped member | No more cells were renewed in `StarvationTest` |
| E. Its first ballot carries the state | A fifth fewer were, and one seed left 76 requests unanswered |
| F. Once a cell has no slack, all mending goes unpaced, in groups of 256 | Three simulated deaths on busy cores were mended in 32.5 s, not 35, but 1,651 requests went unanswered, not 299 |
| G. A swamped node leaves the swap of a shard to others | No gain over eight seeds of `StarvationTest` |

A to C were first left out, because `StarvationTest.aNeededNodeThatIsSwampedRecovers` gave a p99 of 3.2 s with them, against a limit of 3. They came in with the third fix of [that bug](slow-node-stays-swamped.md).
The real pairs were not repeated with that build. `ZoneRebootTest` stays near its limit of 7,200 swaps: 7,111, and 5,751 and 6,256 on two other seeds.

**Open votes.** A fifth model found two more waits of a cell with no slack, and made D with a bound.

| wait | now |
| --- | --- |
| Wiped members' replies passed for a majority. With any open vote, the fourth real member then had 50 ms for each of three ballots, and the swap went to the gate | The ballot waits for that member |
| A client's open vote sent the swap to the gate, whose driver has no relay | The batch finishes the vote. Only if that fails, as with a veto, or a promote's ballot is ahead, does the driver |
| Beside a swamped member the gate turned all swaps but one away for 2 s | They take turns, and only one that has waited 2 s is turned away |

On real processes, with 40 half-voted promotes, three lost disks and two cut links, the cells had slack after 8.6 and 7.5 s, and after 9.6 and 9.9 s before. Those times include the nodes' starts.

**Why cells are still lost in `CrowdingTest`.** At its best a swap costs about 30 ms of those cores, so a death takes some 10 s of what clients leave, and one comes every 4 s. Later deaths are also held for seconds, as late peers look like an outage.
Once the first drivers publish their moves, single-cell background rounds take about two fifths of the cores, and swaps fall from 50 a second to 8. These were tried, on three seeds with 4,000 volumes:

| change | cells lost | swaps |
| --- | --- | --- |
| None | 659, 668, 641 | 287, 342, 354 |
| H. Drivers always hold their moves back from the catalog for 20 s | 588, 623, 545 | 749, 946, 867 |
| I. A cell with no slack gives a swamped member no rest | 624, 668, 590 | 336, 342, 418 |
| J. Nor does one that lacks two members | 618, 668, 531 | 374, 342, 411 |
| H and J | 385, 540, 129 | 809, 900, 1,090 |
| H and J, with no mending slowed by load | 379, 400, 494 | 1,215, 1,171, 1,112 |

None is kept, and none ran on real processes. H with J is the best lead, but H leaves the catalog stale just when nodes die, and J takes away [a swamped node's protection](slow-node-stays-swamped.md): with I alone, four of `StarvationTest`'s eight seeds fail.
`Pull` still stays with the seed that answered first, if that then turns slow. No change to it was tried.

**Cost.** A far or slow node gets its batches back to back while cells with no slack need it. A swamped member may get two contended swaps from a node at once, in place of one.
While two deaths are mended in a storm on busy cores, clients' simulated p99 is 81 to 101 ms, and was about 66. A cell that replaces a slow wiped member moves again later.

**Tests.** `NoSlackTest.aFarMemberGetsNoRestBetweenTheSteps` and `aContendedSwapPassesThoseOfCellsWithSlack`. The first counts from when the driver knows of the losses: counted from the wipes, two of its seeds took 6 and 10 s even with the fix.
The later fixes have `itIsMendedThoughNoMemberReachesAllTheOthers`, `BatchingTest.cellsThatAreLostDoNotKeepTheirNodesBusy`, `NeglectTest.cellsAtRiskDoNotWaitForWipedMembersThatAreSlow`, `PacerTest`, `BatchingTest.halfVotedSwapsAreFinishedInBatches` and `StandInTest`.
Open votes have `NoSlackTest.alsoIfAClientsWriteMustBeFinishedFirst`, `aVoteThatTheMembersVetoDoesNotStopTheSwap`, which passes even without the hand-over to the driver, and `contendedSwapsTakeTurnsBesideASwampedMemberAndNoneIsTurnedAway`.
`CrowdingTest.noCellIsLostToDeathsFourSecondsApartOnBusyCores` was the expected failure.

The third model found that the first test's seed 3 passes without the fix, and that seed 10 takes 19.6 s with it. So `soTheCellGetsASeatSoonAfterItsLosses` counts from the wipes, on seven seeds. Three of them took 7 to 11 s before, and seed 10 needs B.
No test would notice if `Reconfiguration` stopped telling the gate that a swap is urgent.

**The last change to `NoSlackTest` was checked** by a model that wrote none of it. Its former expected failure asserts the same within the same time, and nothing was loosened.

## A cell lost to four wipes in 208 s

A recorded run at `a9e0c9ea`, with 15 nodes on five cores and three faults at a time without a pause, lost a volume's cell and a catalog shard. The shard was not traced. The logs name no cells, so this is from the faults, the requests and `explain`.

| seconds | the volume's cell | repair's chance |
| --- | --- | --- |
| 152 to 184 | One member was wiped. The other six had rebooted, two with suspect disks, so it needed all seven | None |
| 184 to 219 | It had a quorum for a few seconds at a time, between kills, pauses and a cut, and from 200 s amid loss | A swap replaced one member, and another got a new seat. The lost seat stayed: its node was dead from 190 to 197 s, and draining from 202 s, as was another member |
| 219 to 270 | A second was wiped. Four of the other five had rebooted, so it needed all five, and one was always dead, paused or suspect | None |
| 270 to 276 | All five ran, two of them just back from a pause. A write took 1.6 s | **6 s, and missed** |
| 276 to 293 | One of the five was always paused or dead | None |
| from 293 | A third was wiped, so it waited for a vouch, which nobody gave. The fourth was wiped at 360 s | None |

So repair had a chance, if a brief one. The faults from 112 to 302 s were replayed on nodes patched to log each swap, with guessed rates of loss. Contended swaps there took 2 to 6 s, and often failed at the gate or in the driver. Two [needless waits](repair-misses-brief-quorums.md) were fixed.
The last cell got the first wipe's seat back at 276 s, and at 258 s with those fixes and the gate's line. One pair proves little. Some cells of names that were created and deleted all the time stayed short in both. They were taken for abandoned creations, which was not checked.
