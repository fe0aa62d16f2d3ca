# A creator of 0.5.0 that missed a restore gave a lost name its old epochs

**Found by** a model that tested the newest fixes of keyed writes and eras.

**How it showed.** One node missed a `restore`, and was the only seed of a command of 0.5.0. That created a lost name in epoch 1, and the lost volume's deposed primary was granted epoch 2.

**Cause.** The [shards had the era](create-after-restore-reuses-epochs.md), but only creators that asked for it applied it.

**Fix.** Those creators claim by a method of their own. Before any other claim, the member reads the shard's era. If a claim is below it, the batch's cells are dismissed, so that no copy of it wins later. The creation is `not-applied` until its creator has the new roster.

**Not built.** A check in the claim itself. Parties of 0.5.0 compute a shard's states too, and a revived volume's claim has only a low bound of its epoch.

**Cost.** A method at level 4, and one more read of the shard for a creator of 0.5.0. Until an upgrade is finished, all creators still go by their own roster.

**Test.** `StaleEraTest.aCreatorOfAnEarlierReleaseGetsNoNameBelowTheEra` and `norDoesItsRefusedRecoveryFreeTheName`.
