# The guard against an unmounted disk missed a mount point with a link in it

**Found by** a model that tested disks and reboots.

**How it showed.** `/etc/fstab` named the mount point through a symbolic link. With the disk unmounted, the node began a new log on the root disk.

**Cause.** The resolved data folder was compared with the unresolved mount point.

**Fix.** Both are resolved.

**Cost.** None.

**Test.** `DiskStoreTest.aDeclaredMountPointMayGoThroughALink`.
