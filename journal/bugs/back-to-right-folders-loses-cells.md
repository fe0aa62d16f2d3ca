# Going back to the right folders lost every cell

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** Four nodes had refilled mistyped folders. Started together on their earlier ones, they left all cells lost.

**Cause.** Another log was always accepted, also after the last one had taken over its seats.

**Fix.** `LastRun` notes when a log holds all the node's seats. An earlier log is then refused while that one lies elsewhere or beneath a new mount. See [the design](../the-folder-and-its-notes.md).

**Cost.** Going back takes deleting the note, one machine at a time.

**Test.** `DiskStoreTest.anEarlierLogIsRefusedOnceAnotherFolderHasTakenOverItsSeats`, `FolderGuardTest`. The script is `testing/faults/runbooks/back-to-right-folders-loses-cells.sh`.
