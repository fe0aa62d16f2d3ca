# A node that had just started passed for drained

**Found by** a model that tested repair.

**How it showed.** `drain` waited for a node that was down. As the node started, the command said "drained", with 1,030 seats still on it.

**Cause.** Until its first pass a node counted 0 seats. The guard against that applied only if the node had heard of its drain, and the command ignored that it was still counting.

**Fix.** Until its first pass a node counts all its rows. `drain` and `remove` save the role on the node itself, and then take only a finished count of 0 (`DrainProof`). A first survey without an answer no longer hides all later progress.

**Cost.** One more sync on each node at the end of a drain. A node whose disk takes no writes cannot confirm; stop it, and remove it as lost.

**Test.** `DrainTest.aNodeThatHasJustStartedDoesNotLookEmpty`.
