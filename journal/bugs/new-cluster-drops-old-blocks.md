# Another cluster's volume of the same name erased both copies

**Found by** a tester, which was a model, with `testing/faults/lifecycle/new-cluster-drops-old-blocks.sh`.

**How it showed.** A name was created in a new cluster before the restore. The old copies took it for their own volume, and dropped their blocks.

**Cause.** Only first epochs were compared, and those repeat across clusters.

**Fix.** Blocks of another cluster are foreign, unless the key `restored-from` names that cluster. Without that key, only the primary that a restore chose goes on. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.anotherClustersVolumeOfTheSameFirstEpochErasesNothing` and `restoreIntoAnotherClusterGetsTwoCopies`.

**Cost.** After a restore that left no such key, the former secondary's folder must be removed by hand.
