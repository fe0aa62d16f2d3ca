# `restore` added a server that was removed during the backup

**Found by** a model that tested the operator's tools after a loss.

**How it showed.** A server's volumes failed over while a backup ran, and it was removed. In a new cluster it came back, as the only copy of the volumes that had been read early.

**Cause.** A backup lists the servers of its start and of its end. Another cluster took none of its removals.

**Fix.** A cluster takes the removal of a name that it has never heard of. The volumes then wait until the plan names another copy. Format 2 holds no removals, so it leaves such a server out, and `restore` asks about the unknown name.

**What cannot be told.** A server of that name that the operator has added to the new cluster may be another one. It stays, and the output says that the records which name it are out of date.

**Cost.** None.

**Test.** `RecoveryTest.aServerThatWasRemovedDuringTheBackupIsNotAddedToANewCluster`.
