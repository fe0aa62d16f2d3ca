# A second restore set `first-epoch` back

**Found by** a model that tested the fixes of restore and recovery.

**How it showed.** A restored volume's `first-epoch` was changed. The next restore brought the earlier value back, and refused true claims.

**Cause.** The first restore had added `last-served`, which outranks `first-epoch`, and which only a supervisor updates.

**Fix.** That of [restore-erases-key-last-served](restore-erases-key-last-served.md).

**Tests.** `RevivedKeysTest.aFirstEpochThatChangesAfterARestoreSurvivesTheNext`, and the script `recovery/restore-reverts-first-epoch`.
