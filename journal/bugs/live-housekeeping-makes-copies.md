# A backup of running nodes, and a power cut, made good disks copies

**Found by** a model that tested disks and reboots.

**How it showed.** `cp -al` ran on the folders of seven nodes, and the power went 1.5 s later. Five came back as copies, and no cell committed.

**Cause.** The node synced each touched segment, which saved the touched notes too. It then renewed the notes with no sync.

**Fix.** A round that finds anything touched renews the notes first, and then syncs the segments and the folder.

Each sync of the log's position [saves the other files' times too](restore-under-slow-clock.md), so the node also looks for a touch just before it.

**Cost.** One more sync in such a round, and a look at the folder's files in each sync.

**Left.** Such a tool still makes a copy of a stopped node's folder, or of one whose power fails before the node's next sync, if the file system had saved the touch by itself.
The folder is then the same as after a restore in place and a `chown`. A new inode for each group of votes, with its birth time, would tell the two apart. We did not build that:
Java before 17.0.11 reads no birth time, a mistake would give wrong answers where this costs a `vouch`, and in a loop of the system calls it made a sync a third slower again.

**Test.** `FolderOriginTest.whatMendsAToolsTouchIsSynced` and `noReplyFollowsASyncThatSavedAToolsTouch`. `aBackupByHardLinksOfAStoppedNodeMakesNoCopy` there is an expected failure.
