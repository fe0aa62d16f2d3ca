# An old copy of a log was taken when it was mounted over the last folder

**Found by** a model that tested the fixes of disks and advice.

**How it showed.** Folders were moved off their data disks, and a secondary promoted. After a reboot those disks were mounted again. All nodes started on the originals, and the epoch was granted twice.

**Cause.** A covering folder was refused only if it had another log. A copy has the same log, and the check of positions needed the last folder to be visible.

**Fix.** The machine's note of the last run now has the log's position at its start, which no earlier copy has reached. A log that ends before it is refused if the last folder is covered or has data. A log that is behind its mark is checked for a cover too, before it is set aside.

Calling every such log an old disk was not chosen. It would change what a restore from images means, for which the witnesses and the runbooks already have an answer.

**Tests.** `FolderGuardTest.butNotIfItHasThatLogFromBeforeTheLastRun`, and the script `runbooks/old-copy-mounted-over-last-folder`.
The script `runbooks/live-copy-mounted-over-voids-seats` has a copy of a running node's folder.
