# Behind a bind mount, a missing disk passed for an empty one

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** The node made its folder on the system disk.

**Cause.** The guard asked only whether anything was mounted there.

**Fix.** `LastRun` notes which folder of its file system the mount showed. A bind of a missing disk shows a deeper one, and is refused. See [the design](../the-folder-and-its-notes.md).

**Cost.** Moving a node to a deeper bind or subvolume takes deleting the note.

**Test.** `FolderGuardTest`. The script is `testing/faults/runbooks/bind-mount-hides-missing-disk.sh`.
