# Deleting a volume freed no room on a full server

**Found by** a tester, which was a model, with `testing/faults/pairs/full-disk-never-drops-deleted-volume.sh`.

**How it showed.** The blocks stayed, and the agent logged each second that it could not save.

**Cause.** A copy saves that it is not whole before it drops its blocks, and that needs room.

**Fix.** The state is [overwritten in place](growing-file-eats-the-reserve.md).

**Test.** The script.

**Cost.** None.
