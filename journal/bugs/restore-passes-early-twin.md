# `restore` exited with 0 for an early volume that lacked the backup's keys, or contradicted the plan

**Found by** two models at once: one that tested the operator's tools, and one that checked changed tests. No release had it in this form.

**How it showed.** A new cluster was filled from the old list of volumes, and then restored. For a volume that was in epoch 1 at the backup, `restore` printed a note and exited with 0. Its key was absent. Where the plan named the other copy, the dropped one was granted epoch 2 again.

**Cause.** Our [exception](create-before-restore-reuses-epochs.md) for a volume with the backup's record compared neither the keys nor the plan's copies.

**Fix.** It holds only with `--trust-records`, and only if the keys match too. The operator has then said that the backup's record was the last, and the volume is as that record says. Otherwise the exit code is 4.

**Cost.** None.

**Test.** `RecoveryTest.anEarlyVolumeThatMatchesOnlyTheBackupsRecordIsNotRestored`.
