# A segment that was overwritten in place went unnoticed

**Found by** a model that tested the fixes for disks, by reading the code behind [a related bug](replaced-segment-unnoticed.md).

**How it showed.** `cp` put a backup's segments over those of seven running nodes, which went on confirming writes. After a clean restart they set their logs aside, and the cells were lost.

**Cause.** `FileWatch` compared inodes, and such a write keeps the inode. It also looked only when the folder's time had changed, which such a write leaves alone.

**Fix.** The node keeps a checksum of what it has synced to each segment, and every sync looks at each segment's change time. One that another program has changed is read back.
If it differs, the node writes its log anew from memory, as for a deleted segment. Another's write can hide behind the node's own, so a segment that the node writes is read back too, at most ten times a second.
An overwritten `store.id` is put back, and so is the list of inodes.

**A wrong guess.** We had thought that times prove nothing, as the node changes them itself. They only need to say when to read. Judging by them alone would have stopped every node at a `chown` or a backup by hard links.

**Cost.** One `stat` for each MiB of log in each sync ([since removed](../node-in-a-wave.md)), and up to 10 MiB of cached reads a second. A node that dies before it has written its log anew still loses it, as the bytes are then nowhere.

**Test.** `FileWatchTest.soIsOneThatIsOverwrittenInPlace` and `DiskStoreTest.soIsWhatIsConfirmedAfterFilesWereOverwritten`.
Seven real nodes under load lost nothing to `cp`, `cp -a`, `rsync --inplace` or `dd`, with a restart or a power cut 3 s later.
