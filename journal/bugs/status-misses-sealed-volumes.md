# `status` was healthy after a killed recovery, though most volumes were dead

**Found by** a tester, which was a model, with `testing/faults/recovery/status-misses-sealed-volumes.sh`.

**How it showed.** `recover volumes` was killed after it had sealed the old cells. `status` went from LOST to "Every cell is whole", while 900 of 1,000 volumes could not be read.

**Cause.** A sealed cell has no seat, so only the audit of the catalog can count it. That audit took it that seats vanish only with their node, and so remembered its last result. A forced deletion that is killed before it frees the name hid its volume in the same way.

**Fix.** Every node already hears of both commands. It audits its shards whole after an erasure, at a recovery's start and end, and every minute and for each `status` in between.
Calling the cluster unhealthy whenever the members count fewer volumes than the catalog would be more general, but any volume that is made or moved during the count does that.

**Test.** `CatalogWatchTest.andAfterARecoveryThatSealedItWasKilled` and `andAfterAForcedDeletionThatErasedItWasKilled`, and the script.
