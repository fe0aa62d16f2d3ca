# A watch followed the next volume of its name

**Found by** a model that tested the Java client.

**How it showed.** A volume was deleted and its name used again before the watcher had read. The listener heard the new volume's record as if it were a failover.

**Cause.** A watch reads by name, and took any other cell for a recovery.

**Fix.** A restored or recovered volume has an epoch that is a time in microseconds. So a new cell with a small epoch proves a deletion. Otherwise the watch asks the old cell, and any member that has the deletion proves it.

**Cost.** A watch takes longer to follow a recovery, as it first asks the lost cell.

**Still open.** If the new volume's epoch is such a time, and the watcher hears no member that still has the old cell, it follows the new volume. Calling that a deletion would have servers free a recovered volume's blocks.

**Test.** `WatchTest.endsWithTheVolumeThoughItsNameWasUsedAgainUnheard` and `asksTheOldCellIfTheNewOneHasTheEpochOfARecoveredVolume`. `endsEvenIfTheOldCellIsLongGone` is expected to fail.
