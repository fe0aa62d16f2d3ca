# A vetoed swap stopped a cell for good, and no tool saw it

**Found by** a model that tested [the fix of stale swaps](stale-swap-ends-fills.md) on real processes. That fix caused it.

**How it showed.** A drain's swap had one vote. Three members and the newcomer were then wiped. The four others never answered again, `status` said that the cell could commit, and `recover` left it alone.

**Cause.** Every quorum had the voter, so every proposer was bound to the swap. Members vetoed it, and allowed no override. We had thought that no wait could be worse than the cell's end, but a lost cell is reported and can be recovered.

**Fix.** The veto yields to an override, unless the member sees all seven run and has not voted for the swap. With seven, either the voters or the others are a quorum.

**Test.** `RefillTest.aCellThatIsBoundToASwapWithThreeSeatsIsReportedAsLost`, the script `swaps/vetoed-swap-stops-cell`, and `NOBODY_YIELDS` in `staleswap.pml`.

**Cost.** A cut beside a dead member could again let a stale swap end its cell, until [members asked who had voted](stale-swap-ends-fills.md).
