# `--trust-records` made a dropped secondary the primary

**Found by** a model that tested 0.7.0 on real processes. The script of this name under `testing/faults` shows it.

**Cause.** It took a pending vote for the record.

**Fix.** The volume stays open if the vote and the decided record name different primaries. See [the design](../one-verdict.md).

**Test.** `JudgeTest`.

**Cost and limits.** Such a volume needs claims or a plan, and the script now gives claims after the refusal.
