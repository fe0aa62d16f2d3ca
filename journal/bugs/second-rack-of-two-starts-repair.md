# A rack of two that goes off beside a held rack starts some repair

**Found by** a model that tested [the fix for a lone death](lone-death-held-beside-silent-rack.md), which caused it. It is kept as a cost, since the promises say that a rack of two is repaired at once.

**How it shows.** A rack of five is held, and then a rack of two loses power. For about a second repair runs, with 176 to 238 swaps among 1,064 cells. Both nodes are then held.

**Cause.** The two diagnoses arrive apart, and the first alone looks like a lone death.

**Why that fix stays.** Without it a lone death left cells with no slack for 10 minutes, which is worse than some needless swaps.

**Not taken.** Holding such a death for a few seconds would delay the repair of cells with no slack by as much.

**Test.** `HealthTest.aRackOfTwoBesideAHeldRackCostsAtMostOneNodeItsSeats` bounds it.
