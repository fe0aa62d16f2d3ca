# `remove --lost` reported more lost volumes than there were

**Found by** a model that tested recovery, once. That run was not repeated.

**How it showed.** In simulation, a cluster of three volumes and one cell of a stopped creation was said to lose four.

**Cause.** Nodes count cells. One that never won its name is left out only on the catalog's word, and the catalog has often lost its majority too.

**Fix.** The number is at most the catalog's total, or 1 if that is 0. If the nodes counted more cells than that total, the command says "up to".

On real processes, a killed `restore` left such a surplus, and the command said "up to 3,001" of 3,001.

**Wrong guess.** That the members and the catalog's audit both count a cell. Sixty simulated losses, with wipes, reboots, cuts and new nodes, never gave more than there were.

**Cost.** None. No refusal has changed.

**Test.** `UnclaimedCellsTest.norMoreVolumesLostThanThereAre`.
