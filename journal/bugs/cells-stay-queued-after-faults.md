# Three cells stayed one member short after all faults had ended

**Found by** [the last check of the promises for 0.8.0](../promise-check-0.8.0.md), once.

**How it showed.** Twelve nodes went through 28 faults, one at a time. In the last, a node could send nothing for 10 s, and repair replaced it.
A minute after its return, every node was up, but `status` counted 3 of 473 cells as short of one member and queued. No node logged any repair in that minute. Every volume answered, and no answer was wrong.

**Cause.** Not known. We did not see which cells they were, or whether they were mended later. Two more runs of that seed on the same build healed, and so did one on a build from before the last fixes.
So we cannot say whether those fixes caused it. [An earlier bug](one-cell-stays-queued.md) had a like symptom.

**Fix.** **Open.** None was tried.

**Test.** None shows it reliably. It showed in `ONLY=single testing/faults/record/all.sh 2027`.
