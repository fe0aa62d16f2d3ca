# `recover catalog` gave live names to the cells of a killed `restore`

**Found by** a model that tested the operator's tools.

**How it showed.** A `restore` was killed while a `create --csv` made volumes of the same names. A majority was then lost. After the
recovery, 278 of 2,638 volumes had the backup's primary and keys, and their confirmed writes were gone.

**Cause.** A rebuild took any cell with a higher epoch for a later volume of the name. A restore draws its epochs from the clock, so its
cells are higher even if they never won their claim.

**Fix.** A cell that no client has written to, and whose epoch is of a later era, no longer displaces one that had the name.
It still wins if the earlier cell shows a seal, a deletion or a vote for one. The output lists each name that was kept this way.

**What cannot be told.** Two histories leave the same rows. In one, a restore finds the name free and stalls, a creation wins it, and the restore installs its cell and dies.
In the other, that volume is deleted and a restore wins the name, all by the votes of members that are later lost. The deleted volume then comes back,
as the command warns. Its cell has lost its majority, so it serves nobody until `recover volumes` is given its copies.
The other choice loses confirmed writes, and this one loses only a cell that holds what the backup holds.
If no cell is known to have had the name, [the operator chooses](recover-tie-goes-to-killed-restore.md).

**Wrong guess.** "Still at slot 0" is too narrow, since repair also moves unclaimed cells. A cell counts as used once it has more slots than generations.

**Cost.** None.

**Tests.** `ShardRebuildTest.theCellOfAKilledRestoreDoesNotDisplaceOneThatHadTheName`, and the one after it for the other side.
`ShardRebuildTest.aRestoredCellGetsItThoughTheSurvivorsMissedBothTheDeletionAndTheRestore` is the expected failure for what is left.

**The expected failure was checked** by a model that wrote none of it. The older cell gets the name, as described. Its rows are also those of a killed restore, so only leaving the choice to the operator could pass it safely.

**Ended in 0.7.0**, with its expected failure, by [a new design](../volume-identity.md): the operator chooses between such cells (`ShardRebuildTest`).
