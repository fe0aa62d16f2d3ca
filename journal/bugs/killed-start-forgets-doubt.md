# A start that was killed at once forgot that its folder was restored

**Found by** a model that read the code for disks, and shown by the one that fixed it.

**How it showed.** Seven real nodes had their segments restored in place. Each start was then killed just after its first sync, eight times over. At the next start no folder counted as a copy, and an epoch got a second primary.

**Cause.** A start's first sync wipes out the signs of a restore: it raises the mark, and takes the log towards the position in `store.id`. An unreadable segment was set aside even before it. But the doubt was saved only by the second sync, with the lineage.

**Fix.** The store writes the doubt into the start's first frame, and every later start repeats it until the lineage has it. Unreadable segments are set aside after that frame is synced.

**Cost.** One small row. A start that is in doubt because of an unreadable segment, and cannot write either, is refused.

**Test.** `DoubtfulLogTest`, `VerdictTest.aStartThatDiesAtAnyStepKeepsItsDoubtAboutAnUnreadableSegment` and `DiskStoreTest.aLogThatLostItsLastSyncToARestoreInPlaceIsRolledBack`.
