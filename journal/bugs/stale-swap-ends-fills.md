# A half-voted swap lay behind the refills, and then ended its cell

**Found by** a model that [counted the true losses](../starved-cores.md#true-losses) on starved cores. The kind [was known](../chaos-losses.md).

**How it showed.** In one run, 319 of 762 lost cells were ended by a swap. The one that we traced had seven voting seats, five of them refilled, and three a moment later. The faults had been over for 27 s.

**Cause.** A swap ends the fills of the seats that it keeps. Refills went past a vote for such a swap, and each took the vote along, so no quorum could go round it. Only repair's timers finished it, and on starved cores they waited for minutes.

**Fix.** A refill and a swap that would end it now [exclude each other](../fills-across-a-swap.md#the-rules-that-shipped). A claim counts no partner that shows such a vote, and has the slot decided.
Members veto a swap that would end fills and leave fewer than four live seats. No message, stored form or rule of counting changed.

An earlier fix only let repair finish such a swap sooner. Swaps still ended up to 65 cells in three of seven starved runs with it.

**Test.** In `RefillTest`, `aClientThatFinishesASwapAfterFourRefillsLeavesTheCellAQuorum` and `aSwapThatNoRefillMetIsNeverDecidedWhileAllMembersRun` lose their cell without the fix. `RightOfWayTest.butAHalfVotedSwapDoesNot` tests the earlier one, and `staleswap.pml` the rules.

**Cost.** A seat behind a half-voted swap comes back one write and one survey later, and that write leaves a receipt. While all members run, a client that reaches only quorums with the voter of a vetoed swap gets no answer until it reaches another member. Before, it ended the cell.

**A second fix.** If any member was down or wiped, the others yielded to an override, which a proposer sends after 0.1 s without a way round. So a short cut or a slow member still ended the cell, and so did the scrub while two members were away.
A member now reads who has voted, and refuses the override while the others may be a quorum. It counts absent members until repair's hold is over. [Dead newcomers](repair-finishes-swap-to-dead-rack.md) have their own page.
`RefillTest.norIfThatQuorumIsOutOfReachForAWhile` and `aSwapThatWouldEndTheCellWaitsForAbsentMembers` fail without it. Its cost is that a cell whose absent members never return answers nothing for 10 minutes before it shows as lost.

**Open.** If four members have voted, are wiped or stay dead, the swap may be decided already. It must be finished, and that can end the cell. `RefillTest.aSwapWithTwoVotesEndsNoCellThatLosesTwoMoreDisks` is an expected failure.
On starved cores the first fix showed [no gain](../starved-cores.md#after-the-rules-for-stale-swaps): swaps ended 5, 11 and 59 cells. [With the second](../starved-cores.md#after-members-ask-before-they-vote) they ended 0, 0 and 8, in runs that vary too much to prove a gain.
