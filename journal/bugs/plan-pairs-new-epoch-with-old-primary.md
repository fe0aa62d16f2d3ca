# A plan showed a record that never existed

**Found by** a model that tested 0.7.0 on real processes. The script of this name under `testing/faults` shows it.

**Cause.** The epoch came from the claims, and the primary from the backup.

**Fix.** All three columns come from the newest record. See [the design](../one-verdict.md).

**Test.** `JudgeTest`.

**Cost and limits.** None.
