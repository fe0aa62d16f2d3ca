# The guard against an unmounted disk refused a mounted subvolume

**Found by** a model that tested disks and reboots.

**How it showed.** A Btrfs subvolume was mounted where it also shows in its parent. Every start said that nothing was mounted there.

**Cause.** It looks like a folder that systemd has bound onto itself, which is no disk.

**Fix.** Such a mount counts if it has the `subvol` or `subvolid` that `/etc/fstab` asks for.

**Cost.** None.

**Test.** `DiskStoreTest.aSubvolumeThatAlsoShowsInItsParentIsMountedOnlyIfItIsTheDeclaredOne`.
