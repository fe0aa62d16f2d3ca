# Cells of an interrupted creation hid volumes from `remove --lost` and `what-if`

**Found by** a model that tested the operator's tools after a loss.

**How it showed.** A `create --csv` was stopped and run again, which left some hundred cells that never won their names. A zone with all members of 20 other volumes then fell silent. `remove --lost` destroyed them with no warning, and `what-if` called it safe to stop both their copies.

**Cause.** A volume that no answering node holds showed only as a difference between the catalog's total and the cells counted. Each unclaimed cell cancelled one. The catalog's audit did not help, as it is off on a node that is cut off, and sees nothing wrong if only the operator is.

**Fix.** A survey that needs proof also asks the members of each shard how many entries name fewer than four of the nodes that counted. Both scripts now get the refusal.

**Not chosen.** A digest of the ids counted and listed would differ until the scrub had removed the unclaimed cells, and so would block every rollout for hours. Reading the whole catalog from the command is too slow for each step of a rollout.

**A second case.** The member that counts a cell may have no row of it, which also showed only in the totals. Now the first member that sees the stop take the volume's last copy or its quorum counts it, if the catalog lists the cell.

**Still open.** Below protocol level 4, a volume of which no member answers shows only in the total.

**Cost.** One more pass over each node's shards for `what-if`, `remove --lost` and each check of a rollout.

**Test.** `UnclaimedCellsTest`.
What was left needed a level below 4, at which 0.7.0 does not run.

**The expected failure was checked** by a model that wrote none of it. It now first shows that the volume is counted without the unclaimed cell, so that cell is what hides it.
