# A disk that was mounted by hand, and is missing after a reboot, passes for wiped

**Found by** a [review](../review.md), by reading.

**How it showed.** The node starts empty on the root disk. Once the real disk was mounted, the mark of that start had its log set aside.

**Cause.** After a reboot nothing outside the disk says that it was there, unless `/etc/fstab` lists it.

**Fix.** The mark of another log [now says nothing](../what-a-mark-proves.md), so the real log is kept and counts as rebooted.
The empty start itself stays: the node sees just what it would see on a new disk, on which it must rejoin unaided.

**Cost.** Until the disk is mounted, the node counts as wiped, and repair replaces its seats.

**Test.** `VerdictTest.aStartOnAnEmptyFolderDoesNotVoidTheRealOne`.

**The argument was refuted,** so a fix is possible. None has been built.
A second model found that the node does not see what it would on a new disk: a new disk is mounted, and a missing one is not.
The node already notes its folder's mount point and refuses to start when nothing is mounted there, but keeps that note in the mark, which a reboot erases.
A second copy on the root disk, or in the node's entry in the roster, would let `Mounts.missingAbove` refuse after a reboot too, while a new disk at the same point still rejoins unaided.
The cost is one small file, which an operator who gives the disk up must delete, as with the mark today.
The systemd unit already refuses this start if the folder is below the mount point, so the gap is in `node` and `up`.
