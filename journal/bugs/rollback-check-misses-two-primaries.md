# The check after a rollback missed two primaries of one epoch

**Found by** a model that tested 0.7.0 on real processes. The script of this name under `testing/faults` shows it.

**Cause.** It compared only the epochs' numbers.

**Fix.** Two records of one epoch conflict, and claimed names that the catalog lacks are open. See [the design](../one-verdict.md).

**Test.** `JudgeTest`.

**Cost and limits.** Old claims must be gathered again before the check passes.
