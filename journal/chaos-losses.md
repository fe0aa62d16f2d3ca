# The cells that chaos lost

## The problem

`tidepool workload chaos DIR --seed 90417 --nodes 15 --duration-ms 900000` left 389 of 20,064 cells without a quorum, and nobody knew why. The goal is to lose none that had a quorum for 2 s.
The census only counts cells, and a wiped disk takes its evidence along.

## The judge

Each node of a test cluster writes down the changes to its seats ten times a second, outside its data folder. [`tidepool losses`](../docs/workloads.md#lost-cells) plays that back beside the faults.
A pass over all rows at that rate would have taken much of the four cores, so the nodes note only the rows that changed.

A traced run of that seed lost 469 cells, of which the census counted 434. Only 63 had had a quorum for 2 s since they last lost slack, but 437 had since they were last whole. So the judge goes by the second, stricter rule.
That figure is from its first version, which counted a refilled seat until its node heard of the swap that had ended it.

## The causes

| what the stories showed | the change | its test |
| --- | --- | --- |
| With 20% of one zone's packets lost, a wiped node refilled 3,400 of some 9,000 seats in 8 s. Then three more disks went. A message of a dozen fragments was mended only by whole repeats, 160 to 600 ms apart | A node asks for the missing fragments | `FragmentsTest`, `TransportTest`. The simulator has no fragments |
| A swap that its driver had given up lay half voted for 30 s. Whoever then met it had to finish it, which seated a newcomer that had been wiped, and ended every fill and proof. Cells went from seven seats to none that made a quorum | Its voters finish it once nobody has bid for 2 s. Repair looks for a quorum that does not show a ruinous one, and proposes none itself | `RefillTest` |
| A swap whose wiped member was slow went ahead with only the renewal of a rejoined one. That gained nothing, and ended the fill that had come meanwhile | Such renewals are no gain by themselves, and a node that is refilling cannot be left out | `RefillTest` |
| A fill lasted for up to a minute, and meanwhile no member of its cell could rejoin. Doubts piled up until no quorum was left | Proofs read fills, and a refilled seat has boots of its own | `RefillTest`, `SeatProofTest`, `rejoin.pml` |
| A disk that was found old waited for swaps | It refills. A refill also goes on after a restart or a drain, which came from reading the code | `RefillTest` |
| A rebooted node stayed suspect for up to 27 s. We infer that its late loop had shrunk its window, as each of over a hundred requests waited for a beat | A partner keeps its place in the window. In simulation, 4,900 seats with late answers rejoin in 2.25 s, and not 4.75 | `RejoinTest` |

Each test fails without its change. Two more faults turned up on the way. One was [a wrong answer](rejoining.md#why-it-is-safe). In the other, a swap that began before the news of a third wipe never became urgent (`NoSlackTest`).

## What each gains

These runs took 215 s: the seed's first 70 s, and then three times its seconds 331 to 358, in which four disks go amid cuts. Each is one run of 15 nodes on four cores of a busy machine.

| build | cells lost | cells that fell to four seats or fewer |
| --- | ---: | ---: |
| Old disks refill, members rejoin beside fills, and half-voted swaps are a follow-up like any other | 141 | 2,564 |
| With missing fragments asked for, and the place in the window | 41 | 2,152 |
| With the rules for swaps, and [a refill's right of way](refill.md) | 0 | 1,002 |

The changes within a row were not run apart.

## Whole runs

Each has 15 nodes and 20,000 volumes on four cores of a shared machine, and `verify` passed all.

| seed | minutes | beside it on those cores | cells lost, of 20,064 | fewest seats | operations that failed |
| --- | ---: | --- | ---: | ---: | ---: |
| 51733, not tuned on, with 31 empty and 38 old disks | 30 | some builds and simulations | 0 | 5 | 4 of 591,642 |
| 90417 | 30 | from the eighth minute, all of CI, and then more tests | 16,623 | 0 | 275,581 of 591,739 |
| 90417, on a later build | 18 | builds and tests throughout | 11,535 | 0 | 135,909 of 345,684 |
| The same events and build, past the first of those losses that we read | 3.6 | next to nothing | 0 | 5 | 1 of 68,201 |
| 90417, at 684df10b | 30 | nothing; CI ran on the other cores | 0 | 5 | 0 of 591,739, and 67 attaches ended unknown |

In the two that lost cells, the machine's load passed 100, and the faults themselves came up to 28 s late. In the stories that we read, restarted nodes cast no vote for 8 s or more.
In the second run the census also counted one cell without a quorum from the eighth minute on, which was not traced. On cores of its own, the same seed lost nothing. So the goal holds only while nodes get the CPU to start between faults.

## Wrong guesses, and what was not built

- We suspected leftover rows, and quorums that repair was too slow to use. No story that we read showed the first. Repair did more harm by the swaps that it made than by those that it missed.
- Half-voted swaps first went into the line of other follow-ups. That line waits behind all mending, so they still lay for 30 s.
- Then they were finished as urgently as a cell with no slack. On slow cores every swap takes over 2 s, and `ZoneRebootTest` failed. Now a swap counts as abandoned only if nobody has bid, and no member is swamped.
- **Fills that outlive their generation** would end the whole kind. A proof would be a set of seats, which a swap only shortens. That changes every place that reads a fill, and was neither modelled nor built.
  So a client can still finish a stale swap, in the seconds before its voters do.
- A request for fragments passes for a fragment itself, so that it needs no protocol level. One that a node of 0.6.0 gets is held for 3 s and dropped. That was checked by reading.

## Details as of 0.7.0

`tidepool losses` fails if a lost cell had a quorum for 2 s since it was last whole, or was ended by a swap. It also says whether it had one since it last lost slack. A quorum counts if some running node could call it, over
slow or lossy links too. A node that is dead at the end counts with the seats that it last had.
