# A segment that is overwritten in place goes unnoticed

**Found by** a model that tested the fixes for disks, by reading the code behind [a related bug](replaced-segment-unnoticed.md).

**How it showed.** Only in a unit test so far. If `cp` puts an old segment over that of a running node, the node goes on confirming writes. Its next start would find the log damaged and set it aside.

**Cause.** `FileWatch` compares inodes, and such a write keeps the inode.

**Not fixed, and no fix was tried.** A file's time and size prove nothing, as the node itself changes them from other threads.
The node could read back the end of its last write to each segment, at the cost of reads in each sync.

**Test.** `FileWatchTest.soIsOneThatIsOverwrittenInPlace`, an expected failure.
