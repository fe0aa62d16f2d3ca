# `up` exited 0 on a cluster that was never founded

**Found by** a model that tested the operator's tools.

**How it showed.** The first `up` was interrupted. Every later one said that the nodes ran, and every other command failed.

**Cause.** `up` founded only if the cluster file was missing, and it wrote that file first.

**Fix.** It saves the nodes and servers to be founded before it writes the cluster file, and deletes that note when the founding is done. The next `up` finishes what the note says.

**Rejected.** Founding whenever no node has a catalog. After a loss of all data, that would hide the loss and give out epochs again.

**Cost.** None.

**Test.** `UpAndDownTest.aFoundingThatFailedIsFinishedByTheNextUp`.
