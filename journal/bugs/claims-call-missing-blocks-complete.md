# `claims` called a copy with no blocks complete

**Found by** a model that tested 0.7.0 on real processes. The script of this name under `testing/faults` shows it.

**Cause.** It went by the saved flag.

**Fix.** It also needs a driver's file in the folder. The first try took the driver's links to its keys for blocks. See [the design](../one-verdict.md).

**Test.** Only the script of this name.

**Cost and limits.** An image that is cut short but keeps 4 KiB still passes.
