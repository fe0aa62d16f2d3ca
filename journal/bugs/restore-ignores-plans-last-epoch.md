# `restore` passed a volume that its plan showed to reuse epochs

**Found by** a model that tested the fixes to restores, rollouts and keys.

**How it showed.** A name was created in a new cluster before the restore, and had reached epoch 3. The backup had it in epoch 1, and the plan in 4. `restore` exited with 0, and epoch 4 was granted again.

**Cause.** [The check](create-before-restore-reuses-epochs.md) looked only at the backup's epoch.

**Fix.** It also names a volume that is below the plan's `last_epoch`. One that is just at it passes: the plan may have been filled in from a volume that an earlier run restored, and nobody must be told to delete that.

**Cost.** None.

**Test.** `RecoveryTest.aNameThatTheNewClusterUsedTooEarlyIsReported`.

**Checked** by a model that wrote none of it. On real processes `restore` now exits with 4 and names the volume. After its deletion and a second run, the old promote is refused.
