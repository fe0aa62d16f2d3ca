# A drain stayed at its last replicas after cuts had healed

**Found by** a model that tested the fixes to moves and drains.

**How it showed.** In 5 of 13 drains under one-way cuts, one node kept a few rows for good, while `status` said that all was well.

**Cause.** A node that follows up an abandoned offer starts a swap, and ignored the answer that the swap could not begin. So the task never ended, and the node did no more work on that cell. After 32 such cells it followed up none. 0.5.0 has the same line, but its drain did not wait for those rows.

**Fix.** The task ends if the swap does not begin. It has been queued again by then. The other four callers already passed that answer on.

**Cost.** None.

**Test.** `TidyingTest.andAlsoAfterACut`.
