# `restore` exited with 0 while claimed volumes were not back

**Found by** a model that tested 0.7.0 on real processes. The script of this name under `testing/faults` shows it.

**Cause.** It judged only the backup's names.

**Fix.** Each claimed name is open, and gets a row in the plan that can bring it back. See [the design](../one-verdict.md).

**Test.** `RecoveryTest`.

**Cost and limits.** More restores exit with 4.
