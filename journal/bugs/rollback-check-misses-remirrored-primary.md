# The check after a rollback missed two primaries once the first had a mirror

**Found by** a model that tested the fixes of restore and recovery.

**How it showed.** Both copies had been granted one epoch, and each had gone on with another server. The check exited with 0.

**Cause.** Claims of different epochs clashed only if the earlier primary was alone.

**Fix.** They clash if every server that the earlier record's claims name still claims that record, and the later primary is none of them. None of them can have passed the volume on.

**Tests.** `JudgeTest.aForkShowsOnceAllWhoCouldHavePassedTheVolumeOnHaveStayed`, and the script `recovery/rollback-check-misses-remirrored-primary`.
