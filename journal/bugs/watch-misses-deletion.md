# A watch followed the next volume of its name

**Found by** a model that tested the Java client.

**How it showed.** A volume was deleted and its name used again before the watcher had read. The listener heard the new volume's record as if it were a failover.

**Cause.** A watch reads by name, and took any other cell for a recovery.

**Fix.** A restored or recovered volume has an epoch that is a time in microseconds. So a new cell with a small epoch proves a deletion. Otherwise the watch asks the old cell, and any member that has the deletion proves it.

**A second fix.** The old cell is dropped after 10 minutes, so the watch first asks the catalog. A recovery keeps the epoch in the name's entry, and a new claim sets it two above the deleted volume's last.
So an entry a little above the watcher's epoch proves a deletion, for good. A creation in a later era now writes that low bound too, as a restore did.

**Cost.** A watch takes longer to follow a recovery, as it first asks the catalog and the lost cell. `recover catalog` judges a name that was reused across eras as it does a restored one.

**Still open.** An entry that is far above the watcher's epoch proves nothing, because `recover` of 0.5.0 writes the same. Calling that a deletion would have servers free a recovered volume's blocks.
So a watch that is cut off for over 10 minutes still follows a name that was deleted twice, if the volume in between began in a later era. The same goes for a name that a program of 0.5.0 used again in a later era.

**Test.** `WatchTest.endsWithTheVolumeThoughItsNameWasUsedAgainUnheard`, `asksTheOldCellIfTheNewOneHasTheEpochOfARecoveredVolume`, `endsEvenIfTheOldCellIsLongGone` and `followsARecoveryOfANameThatWasUsedBefore`. `andIfTheNameWasDeletedTwice` is expected to fail.
