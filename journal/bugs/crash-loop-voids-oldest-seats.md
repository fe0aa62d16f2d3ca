# 257 unclean starts void the seats of a log from before 0.4.0

**Found by** a model that read the code beside its fix of [a loop of reboots](reboot-loop-voids-good-disks.md). It is open, and no fix was tried.

**How it would show.** A node still has seats that it took before 0.4.0. It starts uncleanly 257 times while their cells have no quorum to renew them. The seats are then void, and four such members lose the cell.

**Cause.** Those seats carry the store's own incarnation, and the store keeps only 256 earlier ones. It does not know which of them a row still uses.

**Test.** `VerdictTest.anIncarnationOutlastsAnyNumberOfCrashes`, an expected failure. It shows the store's part alone.
