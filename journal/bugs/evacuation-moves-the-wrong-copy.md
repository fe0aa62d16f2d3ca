# Evacuating the secondary of an unopened volume removed its primary

**Found by** a tester, which was a model, with `testing/faults/lifecycle/evacuation-moves-the-wrong-copy.sh`.

**How it showed.** Both copies ended up in the secondary's zone.

**Cause.** Only the evacuated server began to tend the volume. It took the primary's silence for a death.

**Fix.** The secondary of a new volume sends its primary a note, which wakes it. The primary then always tries the named secondary first, even if another volume's link to it has just failed.

**Test.** `MoveTest.secondaryOfNewVolumeWakesItsPrimary`, and the script.

**Cost.** Each new volume whose named secondary is down waits 1.4 s for it.
