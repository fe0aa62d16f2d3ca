# Disks died faster than repair replaced them

**Found by** a model that tested repair with `workload chaos`. It is partly fixed: some waits still hold up a cell with no slack.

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
| Only a member drives, and it must reach the other three | Simulated: two cut links stop the repair, though other nodes reach all four | Open |
| The next driver waits longer among late nodes, and while a zone returns | Real: 8 s for each place in line, in place of 2 | Open |
| The members hear late that nodes were wiped | Simulated, three at once beside a far node: 9 s on one seed of three. The cause was not traced | Open |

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

**Next to try.** Let a swap with no slack wait for its place beside a swamped member, and not be turned away. Let a node that was offered a seat drive the swap: amid the two cuts a new generation is decided after 5 s, but with the same seats.

**Cost.** A far or slow node gets its batches back to back while cells with no slack need it. A swamped member may get two contended swaps from a node at once, in place of one.

**Tests.** `NoSlackTest.aFarMemberGetsNoRestBetweenTheSteps` and `aContendedSwapPassesThoseOfCellsWithSlack`. The first counts from when the driver knows of the losses: counted from the wipes, two of its seeds took 6 and 10 s even with the fix.
`itIsMendedThoughNoMemberReachesAllTheOthers` is an expected failure.

The third model found that the first test's seed 3 passes without the fix, and that seed 10 takes 19.6 s with it, for a cause that was not traced. So `soTheCellGetsASeatSoonAfterItsLosses` counts from the wipes, on three seeds that took 7 to 11 s before, and `andOnEverySeed` is an expected failure.
No test would notice if `Reconfiguration` stopped telling the gate that a swap is urgent.
