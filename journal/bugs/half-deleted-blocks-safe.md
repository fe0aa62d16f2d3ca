# Deletions that stopped halfway blocked every rollout

**Found by** a model that tested whether a stop is safe.

**How it showed.** A node was killed while deletes went through it. `status` then said that all was well, but `what-if`, `rollout` and `remove --lost` still refused 12 minutes later:
"No member counted 6 volumes of the catalog".

**Cause.** The fix for [a wiped node that was counted](remove-counts-wiped-node.md) made these commands compare the members' count with the catalog's. Members left out deleted cells.
The catalog lists such a name until someone finishes the deletion, which repair does late, and not at all while it is stopped.

**Fix.** For a stop or a removal, the member that counts a deleted cell looks its name up. It counts the volume if the catalog still names that cell. It changes nothing, so it works while repair is stopped.
Counting every deleted cell would have hidden volumes that were really missed.

**Cost.** While a node holds rows of deleted cells, each such question costs it a look-up for each shard of their names. Nodes of 0.5.0 do not count them, which [blocked upgrades](upgrade-rollout-blocks-itself.md).

**Test.** `ProofTest.aDeletionThatStoppedHalfwayIsNoMissedVolume`, and `aDeletionThatEndedHidesNoMissedVolume`.
