# A half-voted swap lay behind the refills, and then ended its cell

**Found by** a model that [counted the true losses](../starved-cores.md#true-losses) on starved cores. The kind [was known](../chaos-losses.md).

**How it showed.** In one run, 319 of 762 lost cells were ended by a swap. The one that we traced had seven voting seats, five of them refilled, and three a moment later. The faults had been over for 27 s.

**Cause.** A swap ends the fills of the seats that it keeps. Its voters were to finish it within seconds, but that task waited with all other repair while any refill had the right of way, and beside any swamped member. On starved cores both hold for minutes.
Each refill meanwhile took the vote along, so no quorum could go round it.

**Fix.** Finishing such a swap no longer waits for refills, nor for a swamped member if the cell has a wiped one.

**Test.** `RightOfWayTest.butAHalfVotedSwapDoesNot` loses its cell without the first change. The second has no test of its own.

**Cost.** Those swaps take CPU from the refills. Each costs about as much as 30 refilled seats.

**Open.** Swaps still ended cells in three of the seven starved runs since, at most 65. If four seats are lost before repair can finish the swap, its decision still ends the cell. [Three rules that would keep the fills](../fills-across-a-swap.md) are unsafe in the model. `RefillTest.aClientThatFinishesASwapAfterFourRefillsLeavesTheCellAQuorum` is an expected failure.
