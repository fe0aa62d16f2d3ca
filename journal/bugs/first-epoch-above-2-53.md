# One volume could give its shard epochs that JSON rounds

**Found by** a model that read the code for [folding](../folding.md).

**How it showed.** It was only read. A Java program could start a volume above epoch 2^53. Once that was deleted and folded, every new volume of its shard began above it, and a caller that reads numbers as doubles would round those epochs.

**Cause.** A first epoch could be up to 2^62.

**Fix.** A new volume may ask for at most 2^52. A restored or recovered one keeps the old limit, so that all stored data comes back.

**Cost.** A program that asks for more gets `BAD_INPUT`.

**Clients of 0.7.0** make no such check, so nodes refuse their new cells from 2^51 above that limit, or above the cluster's era if that is higher. The margin is for a name whose last volume began at the limit.
The creation fails as if too few nodes took it. So does such a client's creation in a shard whose epochs are that high already (`FirstEpochTest`).

**Tests.** `CreationTest.aNewVolumeCannotBeginNearTheEpochsThatADoubleRounds`.

**Plans and claims.** One mistyped `last_epoch` could do the same to a whole cluster, as a restore begins its era above it. Such an epoch is now bad input if it is above 2^52, and over 2^51 above all that the backup, the survivors and the last era show (`RecoveryTest.aNewEraIsAboveTheEpochsThatThePlanSaysServersHaveSeen`).

**What is left.** A volume that a client of 0.7.0 began that high keeps its epochs, since they may never fall. Its shard's later volumes, and all that are restored with it, still begin above it.
