# A backup of running nodes, and a power cut, made good disks copies

**Found by** a model that tested disks and reboots.

**How it showed.** `cp -al` ran on the folders of seven nodes, and the power went 1.5 s later. Five came back as copies, and no cell committed.

**Cause.** The node synced each touched segment, which saved the touched notes too. It then renewed the notes with no sync.

**Fix.** A round that finds anything touched renews the notes first, and then syncs the segments and the folder.

**Cost.** One more sync in such a round. A power cut in the half second before it can still make a copy. So does such a tool on a stopped node, which cannot be told from a restore.

**Test.** `FolderOriginTest.whatMendsAToolsTouchIsSynced`.
