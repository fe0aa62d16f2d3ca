# Unmounting disks under their nodes gave an epoch two primaries

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** After `umount -l` the nodes moved their logs to the system disk and granted epoch 2. Back on their disks, they granted it again.

**Cause.** Every write went by path.

**Fix.** The node writes through `HeldFolder`, and each sync checks the path before anything is confirmed. See [the design](../the-folder-and-its-notes.md).

**Cost.** A node whose whole folder is deleted and made anew no longer writes its rows there. It reports a disk fault, and starts empty after a restart.

**Test.** `DiskStoreTest.nothingIsConfirmedOrWrittenToAFolderThatHasTakenThePlaceOfTheLockedOne`. The script is `testing/faults/runbooks/detached-disk-two-primaries.sh`.
