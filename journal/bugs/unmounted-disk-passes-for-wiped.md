# A disk that was mounted by hand, and is missing after a reboot, passes for wiped

**Found by** a [review](../review.md), by reading.

**How it showed.** The node starts empty on the root disk. Once the real disk was mounted, the mark of that start had its log set aside.

**Cause.** After a reboot nothing outside the disk says that it was there, unless `/etc/fstab` lists it.

**Fix.** The mark of another log [now says nothing](../what-a-mark-proves.md), so the real log is kept and counts as rebooted.
The empty start itself stays: the node sees just what it would see on a new disk, on which it must rejoin unaided.

**Cost.** Until the disk is mounted, the node counts as wiped, and repair replaces its seats.

**Test.** `VerdictTest.aStartOnAnEmptyFolderDoesNotVoidTheRealOne`.
