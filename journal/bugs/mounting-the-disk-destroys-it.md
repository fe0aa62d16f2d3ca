# Mounting a node's true disk made the node overwrite it

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** Four nodes ran on empty folders. Their disks were mounted, as the manual said, and all 114 cells stayed lost.

**Cause.** Every write went by path. The node took the other folder for its own with lost files, and wrote its log anew there.

**Fix.** The node writes through `HeldFolder`, and exits with 70 when another folder has the path. See [the design](../the-folder-and-its-notes.md).

**Cost.** The node must be restarted after a mount.

**Test.** `DiskStoreTest.nothingIsConfirmedOrWrittenToAFolderThatHasTakenThePlaceOfTheLockedOne`. The script is `testing/faults/runbooks/mounting-the-disk-destroys-it.sh`.
