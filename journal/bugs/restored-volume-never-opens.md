# A volume that was first opened after the backup never opened again

**Found by** a model that tested 0.7.0 on real processes. The script of this name under `testing/faults` shows it.

**Cause.** The backup lacked `first-epoch`, and nothing put it back.

**Fix.** The key is written from the primary's claim or the plan. See [the design](../one-verdict.md).

**Test.** `JudgeTest` and `RecoveryTest`.

**Cost and limits.** With `--trust-records` the key is still missing.
