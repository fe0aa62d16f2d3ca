# `restore` refused a plan that it had written

**Found by** a model that tested the fixes to recovery. It came with [one of them](recovery-with-wrong-clocks.md), and was never released.

**How it showed.** A plan had a `last_epoch` ten minutes ahead of the clocks. That doubled the era, and each later restore added the time once more. After four, `--copies` refused the epochs that `--plan` wrote.

**Cause.** The plan's reader took 2^53 for the highest epoch. An epoch that is ahead of the clocks bounds nothing, so eras jump by design, and can pass that.

**Fix.** The limit is 2^62.

**Cost.** A mistyped `last_epoch` makes all later epochs large. Above 2^53, callers must read them as 64-bit integers.

**Test.** `PlanTest.aPlanOfALateEraCanBeReadBack`.
