# A restore under a running node, and a crash just after it, left an old folder that was trusted

**Found by** a model that tested the fixes for disks.

**How it showed.** `tar -x` put a backup over seven running nodes. Each was killed after its next renewal of the notes, and started with no mark. The folders passed as their own, and an epoch got a second primary.

**Cause.** The renewal wiped out every sign of a tool, without asking whether the log was intact. Our fix for [overwritten segments](overwritten-segment-unnoticed.md) had it renew the list of inodes too, which was the last sign. The tool had also put back the old position.

**Fix.** Only a sync that has just found the log intact mends anything. The timer leaves a touched folder as it is. A sync that finds a segment lost notes the last position again.

**Cost.** A touch on a node that syncs nothing more stays, and makes a copy after a reboot.

**Test.** `FolderOriginTest.aRestoreUnderARunningNodeKeepsItsSigns`.
