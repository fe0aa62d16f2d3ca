# An empty disk over a node's data disk was not refused

**Found by** a model that tested the fixes of disks and advice.

**How it showed.** A new disk was mounted on the same point as the data disk, for four nodes. They started empty, and all 84 cells were lost with their data just beneath.

**Cause.** Stacked mounts were folded into one entry, so nothing seemed to have changed.

**Fix.** The note counts all mounts on the way to the folder, also hidden ones. More than before is a cover. That includes a mount above the old point.

**Cost.** A node whose disk is replaced while its machine gains a mount on that path, such as an automount, is refused until its notes are deleted.

**Tests.** `FolderGuardTest.aDiskOnTheSameMountPointOrAboveItCoversTheFolderToo`, and the script `runbooks/second-disk-on-same-mount-point`.
