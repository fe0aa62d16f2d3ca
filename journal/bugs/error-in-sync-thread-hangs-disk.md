# An unchecked error in the sync thread hung the disk for good

**Found by** a model, by reading.

**How it showed.** A test threw an `OutOfMemoryError` in a sync. The log never heard how that sync had ended.

**Cause.** Only I/O errors were reported to the loop.

**Fix.** Any error is now a failed sync, which the node reports and tries to mend.

**Cost.** None.

**Test.** `FileDiskTest.anErrorInTheSyncThreadIsAFailedSync`.
