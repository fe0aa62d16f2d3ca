# Beside a partly cut-off node, `status` went on calling mended cells short

**Found by** a model that tested the fixes to the transport and repair. Release 0.5.0 has it too. The case that was found is fixed, but counts can still be off during such cuts.

**How it showed.** Of 16 real nodes, one reached only three others, and then another died. No volume had the dead node after 35 s.
At 130 s `status` still said that 30 cells were short, and counted 1,633 cells of 1,564. No data was at risk.

**Cause.** The node kept its rows from before the swaps, and counted them. `status` adds up the nodes' counts, so a newer row elsewhere cancels nothing.
The node had two ways to hear of a swap, catching up and [`MissedSwaps`](census-trails-repair.md), and both needed a direct link to a member or a newcomer.

**Fix.** Both now ask through `StateRelay`. If a partner is up and did not answer last time, the question also goes through a third node: the last that was heard from, or else one at random.
Only decided states come back, which are true whoever brings them. On real nodes the same case then showed 1,564 cells and none short at all seven looks, from 32 s after the death.

**Options not taken.** A relay for `MissedSwaps` alone would miss the outdated rows that look whole, which are counted twice. A second look by `status` would leave the metrics wrong.

**Cost.** A new method, used from level 4. A question to such a partner is sent twice, but not if the partner says that it is swamped. A node passes on at most 32 at a time.

**What is left.** A node with so few links is taken for dead now and then, and comes back. Its cells count as short meanwhile, and are swapped away and back: 1,893 swaps in that run, against 662 without the cut.
In the simulator it also takes itself for cut off for some seconds, and its share of the cells is then in no count. A row that looks whole, and whose swap it missed after catching up, stays until the next catching up or the scrub.
With 40% of the links cut at random, real nodes counted right 40 s after the death, but had 12 cells too many and 12 short at 70 s. They were right 15 s after the heal. The cause of those 12 was not found.

**Test.** `RaceTest.aNodeThatReachesFewOthersHearsOfTheSwapsThatItMissed`, whose four seeds all fail without the fix. `amidManyCutsTheCensusHasEachCellOnce` is an expected failure, for the cells that are in no count.
The relay also ended a stalled move and an outdated row that two other tests need to last. So `HalfMove` and one case of `CoverageTest` now drop relayed questions along with their cut.
