# A restored bar left its server primary

**Found by** a model that tested 0.7.0 on real processes. The script of this name under `testing/faults` shows it.

**Cause.** `restore` only wrote the bar into the roster.

**Fix.** It runs the rest of `bar` or `remove-server`, and exits with 4 if that fails. See [the design](../one-verdict.md).

**Test.** Only the script of this name.

**Cost and limits.** One listing for each server that the backup shuts out.
