# A plan gave a volume another volume's `first-epoch`

**Found by** a model that tested the fixes of restore and recovery.

**How it showed.** A name had been used again. The operator named the earlier volume's server in the plan, and it came back with the later volume's first epoch.

**Cause.** The column `first_epoch` comes from the newest claims, and overruled the saved key whoever was named.

**Fix.** It overrules the key only if the row's primary is in the row's last record, or the row gives none.

**Tests.** `JudgeTest.aPlansFirstEpochIsOnlyThatOfItsLastCopies`, and the script `recovery/plan-overwrites-first-epoch`.
