# `recover` passed over a corrected plan

**Found by** a tester, which was a model, with `testing/faults/recovery/recover-passes-corrected-plan.sh`.

**How it showed.** A plan gave a volume to the dropped copy. The operator corrected the row and ran `recover volumes --copies` again. It exited with 0, and the dropped copy stayed primary.

**Cause.** A row counts as a correction only if it dates from before the revival. With no backup, the living cell stood in for one, and so its new epoch dated every row.

**Fix.** The row is compared as it was written, and is dated by its own `last_epoch` unless a backup says more.

**Test.** `JudgeTest.aCorrectedPlanIsComparedWithARecoveredVolumeThoughThereIsNoBackup`, and the script.
