# 257 unclean starts voided the seats of a log from before 0.4.0

**Found by** a model that read the code beside its fix of [a loop of reboots](reboot-loop-voids-good-disks.md).

**How it would show.** A node still has seats that it took before 0.4.0. It starts uncleanly 257 times while their cells have no quorum to renew them. The seats are then void, and four such members lose the cell.

**Cause.** Those seats carry the store's own incarnation, and the store kept only the newest 256 earlier ones.

**Fix.** It also keeps the oldest 257, which is all that such a release can have left. Later ones label no seat that the lineage does not know, so the store need not know what the rows use.

**Cost.** The row can reach 2.6 KB instead of 1.3 KB.

**Test.** `VerdictTest.anIncarnationOutlastsAnyNumberOfCrashes`, and `allThatARelease03CouldKeepOutlastAnyNumberOfStartsInABoundedRow` there. No folder of 0.3.0 was run through such a loop on real processes.
