# A volume did not fail over when its primary's disk died

**Found by** a tester, which was a model, with `testing/faults/blocks/dead-primary-disk-no-failover.sh`.

**How it showed.** Every write failed for 45 s beside a healthy secondary.

**Cause.** Beats and echoes went on whatever the disk did.

**Fix.** Each agent syncs a byte a second. While that fails or hangs, it sends no beats to a whole mirror, answers none, and promotes nothing. The driver also fails `renew` after a failed request. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.copyOnDeadDiskIsReplaced`. The agent also reports the disk to a node, so that `status` names it, as `ServerReportsTest` shows.

**Cost.** One sync a second for each server. A hang takes 10 s to show, and the host gets the errors of requests that failed before the failover.
