# A plan filled in a barred server as the primary

**Found by** a model that tested 0.7.0 on real processes. The script of this name under `testing/faults` shows it.

**Cause.** Bars were checked only when the command acted.

**Fix.** The verdict knows the bars, and a row that names only barred servers stays open. See [the design](../one-verdict.md).

**Test.** `JudgeTest`.

**Cost and limits.** A stand-in must be named as `barred:NAME`.
