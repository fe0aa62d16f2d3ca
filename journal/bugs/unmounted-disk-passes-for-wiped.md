# A disk that was mounted by hand, and was missing after a reboot, passed for wiped

**Found by** a [review](../review.md), by reading.

**How it showed.** The node started empty on the root disk, and repair replaced its seats. Once the real disk was mounted, the mark of that start had its log set aside.

**Cause.** The node noted its folder's mount point only in the mark, which a reboot erases. After that only `/etc/fstab` knew of the disk.

**A first fix** made the mark of another log [say nothing](../what-a-mark-proves.md), so the real log is kept. We argued that the empty start must stay, as the node sees what it would on a new disk.
A second model refuted that: a new disk is mounted, and a missing one is not.

**Fix.** `MountNote` keeps the mount point in a file off that disk, and the node refuses to start while nothing is mounted there. A new disk at the same point still rejoins unaided.
The file goes to the first usable of three places, as no one place suits a systemd unit, a login and a user whose home is the data disk. The roster was not used, since a node must open its folder before it can ask for that.

**Cost.** An operator who gives the disk up must delete that file, also after a reboot. The refusal names it. A node that can write to none of the places, as in a read-only container, logs that and has only `/etc/fstab`.

**Test.** `MountNoteTest`, `testing/kernel/machine` and `VerdictTest.aStartOnAnEmptyFolderDoesNotVoidTheRealOne`.
