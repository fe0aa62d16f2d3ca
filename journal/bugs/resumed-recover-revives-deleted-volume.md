# A suspended `recover` brought back a volume that was deleted meanwhile

**Found by** a model that tested the fixes of restore and recovery.

**How it showed.** A second run finished the work, and the owner deleted a volume. The first run then went on, and made it again.

**Cause.** A volume that replaces no sealed cell was made whenever its name was free.

**Fix.** No volume is revived over a deletion whose epoch and horizon both lie in the run's own era or later. The claim holds only for the entry that was judged, so a pause at any point is covered, and `restore` is too. The epoch alone would bar a name that once had a very high one, and the horizon alone moves with every keyed request for a missing volume.

**Tests.** `CreationTest.aSuspendedRestoreDoesNotUndoADeletionThatFollowedALaterOne`, and the script `recovery/resumed-recover-revives-deleted-volume`.
