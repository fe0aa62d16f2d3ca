# A share that hung kept nodes from starting, though they did not use it

**Found by** a model that tested 0.8.0 as its operators would.

**How it showed.** `/etc/fstab` named a network share whose server was gone. Every node that restarted on that machine hung before it opened its log. With four of a cell's members on such machines, no promote was granted.

**Cause.** The guard against a missing disk compares the data folder with each mount point of `/etc/fstab`. `mount` follows links, so the guard resolved every one of them first, and a look at a hard mount waits for its server.
A command that found no cluster file did the same.

**Fix.** `LinkFollower` follows the links one name at a time. It looks at no name that the kernel lists as a mount point, as that cannot be a link. It enters no network or FUSE mount unless the data folder is in it.
A timeout would have been shorter to write. But a slow local disk would then have passed for no disk, and the thread would have hung all the same.

**Still waited for.** The mounts on the way to the data folder, and to the notes in the user's home and `/var/tmp`. So is a failing local disk, if `/etc/fstab` names a point inside it that is not mounted.

**Test.** `DiskStoreTest.neitherAMountPointNorAShareIsLookedAtUnlessTheDataIsInIt`. A script also restarted four of seven real nodes beside a FUSE mount that nobody answered. They started, and a promote was granted after 2 s.
