# `recover` with a backup of 0.5.0 barred a healthy server again

**Found by** a model that tested the operator's tools after a loss.

**How it showed.** A server was barred at the time of a backup, and unbarred later. `recover volumes --backup` barred it again, and took its living volumes.

**Cause.** Such a backup's bars have no versions. [An earlier fix](restore-keeps-older-unbar.md) let them beat an unbar in every recovery, as the roster might have gone back in time.

**Fix.** They do so only if some node runs on a copied folder. Otherwise the unbar stays, and the output says so.

**What cannot be told.** On copied folders the order is unknown. The bar wins, since a wrong bar costs an outage and a wrong unbar can cost data.

**Cost.** A recovery that is first given such a backup after all copied folders are mended keeps the unbar, as `restore` does.

**Test.** `RecoveryTest.anOldBackupDoesNotUndoAnUnbarInAClusterThatNeverWentBack`.
