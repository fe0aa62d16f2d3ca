# The runbook's rule for `trust-copy` chose the dropped copy

**Found by** a model that tested [the fix of restores without claims](restore-makes-dropped-copy-whole.md), which had added that rule.

**How it showed.** A restored volume waited, as its primary was empty. The runbook said to trust the server whose claims show the highest epoch. That was the stale one, and the good copy was overwritten.

**Cause.** Each agent that starts saves the restored record, so its claim says nothing of its blocks' age. The fix's own script named the right server, and so never tried the rule.

**Fix.** `state.json` keeps `last_whole`, the last epoch in which the copy had every write, and the manual goes by that. No rule of the supervisor reads it.

**Test.** `EvidenceTest.copiesThatWaitAfterSuchARestoreStillShowWhichIsNewer`, and the script `recovery/highest-claim-is-the-dropped-copy`, which follows the manual.
