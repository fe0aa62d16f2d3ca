# A waiting `keys` step gave up in a cut

**Found by** a model that tested the fixes to restores, rollouts and keys.

**How it showed.** The operator's machine was cut off for 45 s, and `keys activate --wait 120` exited with 3.

**Cause.** Each poll [fetches the list of nodes](keys-wait-misses-joined-node.md), and a failure of that ended the command.

**Fix.** The wait goes on with the last list. The verdict still needs a fresh one.

**Cost.** None.

**Test.** `KeysWaitTest`.

**Checked** by a model that wrote none of it. On real processes the step now waits through the cut of 45 s, and exits with 0.
