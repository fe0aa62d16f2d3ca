# A cleaner deleted `store.id`, and the next start voided the log

**Found by** a model that tested disks and reboots.

**How it showed.** The file was dated 1970, so a cleaner of old files took it. The nodes went on confirming writes. At the next start each set its whole log aside.

**Cause.** The synced position was kept in both times of that file. A running node ignored the loss of any file, and a start could not do without this one.

**Fix.** - The access time is now the true one. The modification time still holds the position, since a restore in place must not change it.
- A running node writes the file again before it confirms anything.
- The log holds a copy of the file, and each segment names the log. So a start rebuilds a missing or damaged file, and still refuses another node's log.
- A sync now fails if a segment was deleted or replaced (`FileWatch`). The node then reports a disk fault, and confirms nothing until a checkpoint has written every row anew.
- Files are set aside oldest first, and `store.id` last, so that a crash in between leaves a log with no beginning.

**Cost.** Two `stat` calls for each sync, and one for each segment when a name in the folder has just changed. A log that only 0.5.0 or an earlier release has written has no copy of the file.
If it loses both the file and its mark, the node [needs an operator's word](upgrade-refuses-log-without-store-id.md).

**Test.** `DiskStoreTest.whatIsConfirmedAfterFilesWereDeletedIsThereAtTheNextStart`, and `VerdictTest.aLogOutlivesItsIdentityFile`.
