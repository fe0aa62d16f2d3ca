# A backup unpacked over running nodes went unnoticed

**Found by** a model that tested the fixes for disks.

**How it showed.** `tar -x` put an earlier backup over the folders of seven running nodes, on ext4. Four noticed nothing and went on confirming writes.
After a clean restart they set their logs aside, and all 1,264 cells were lost.

**Cause.** `FileWatch` knew a segment by its inode number. `tar` deletes a file and makes it anew, and ext4 gives the new file the number that was just freed.

**Fix.** The node keeps every watched segment open, so no other file can get its number. A write into the same file was [another bug](overwritten-segment-unnoticed.md).

**Cost.** One file descriptor for each segment of 1 MiB. They count towards the limit at which a node is full.

**Test.** `FileWatchTest.aSegmentThatIsDeletedAndMadeAnewIsLost`. It shows the bug only on a file system that reuses numbers.
