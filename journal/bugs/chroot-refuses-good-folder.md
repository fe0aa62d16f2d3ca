# In a chroot, a node refused its good folder

**Found by** a model that tested the fixes for disks.

**How it showed.** In a chroot whose root is a plain folder, every start ended with "Mount point not found".

**Cause.** The [note of the mount](unmounted-disk-passes-for-wiped.md) asked whether the folder is in memory, and Java cannot say that of a mount which it does not see.

**Fix.** The note takes such a folder for one on a disk, and no longer asks about the root.

**Cost.** None.

**Test.** None in the tree, as it takes a chroot. The tester's script ran a real node in one.
