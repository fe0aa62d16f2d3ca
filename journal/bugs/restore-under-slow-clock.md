# A restore in place went unnoticed after the clock was set back

**Found by** a model that read the code for [restores from files](../restores-from-files.md#a-clock-that-was-set-back).

**How it showed.** Seven real nodes on XFS were backed up, granted a promote and lost power. Their segments were restored in place, with no times, under a clock an hour behind.
No folder counted as a copy, and the other copy was granted the same epoch.

**Cause.** A vote's sync saved the segment's bytes, and neither its times nor the position in `store.id`. So a true power cut could leave a time that is earlier than the stamp, as this restore does.

**Fix.** Each sync of the log is followed by one of the position in `store.id`, and only then are replies sent. A log that lacks a confirmed vote is then behind the position, whatever any clock says.
A tool that also writes `store.id` erases the position, which now makes a copy too. One that sets the files' times was noticed already.

| not chosen | why |
| --- | --- |
| The position on the segment's own inode, to share its sync | The file system may save the inode before the bytes, and a true power cut would then make copies |
| A bound on how far a segment's time may trail its stamp | A clock would still decide |

**Cost.** A second sync, of metadata, for each group of votes. A loop of just those system calls, on a busy machine's ext4 with no journal, took a median of 0.6 ms instead of 0.4 ms,
and 1.4 ms instead of 0.7 ms with 27 writers. That is one run of each. A storm was not timed. A `touch` of a stopped node's `store.id` now makes a copy, as for its other files.

**Test.** `FolderOriginTest.aSegmentThatWasWrittenOverIsNoticedAlsoAfterTheClockWasSetBack`. The real run now ends with seven copies and no majority, on XFS and Btrfs.
