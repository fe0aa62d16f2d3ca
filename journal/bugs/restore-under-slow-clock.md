# A restore in place goes unnoticed after the clock was set back

**Found by** a model that read the code for [restores from files](../restores-from-files.md#a-clock-that-was-set-back). It is open, and a fix is possible.

**How it shows.** A backup is taken in the same half second as the last notes that reach the disk before a power cut. The clock is then set back to before the cut.
A tool restores the backup in place, and sets no times. The node takes the folder for its own, after a reboot. Two such folders in a cell are [two old disks](two-old-disks.md).

**Cause.** A vote's sync saves the segment's bytes, and neither its times nor the position in `store.id`. So a true power cut can leave a time that is earlier than the stamp, as this restore does.

**What the node cannot tell apart.** The backup is from a moment T.

| history | what happened after T | taken for its own | taken for a copy |
| --- | --- | --- | --- |
| A | The power failed at T, and the segment's last times were not saved | Right | Breaks the promise that cells commit unaided after a power cut |
| B | The node voted, and the power failed. The tool wrote the segment under a slow clock | Breaks the promise that a restore from files is noticed | Right |

The folder has the same bytes and inodes in both, and a time that is earlier than the stamp.

**A fix that was not built.** The two are alike only because of what a vote syncs. If each sync also saved the position in `store.id` before the replies, history B would leave it ahead of the log.
That is a second sync, of metadata, for every group of votes. Its cost was not measured.

**Test.** `FolderOriginTest.aSegmentThatWasWrittenOverIsNoticedAlsoAfterTheClockWasSetBack`, an expected failure. It sets no clock: the log is stamped an hour ahead instead.
