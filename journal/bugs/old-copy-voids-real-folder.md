# One start on an old copy voided the real folder

**Found by** a model that tested the operator's tools.

**How it showed.** Four nodes were started once on last night's copies, and then on their real folders. Both starts set their files aside, and every cell was lost.

**Cause.** Only an empty folder was refused while the last one held data. And the wrong start left a mark that the real log could not match.

**Fix.** A start is refused, before any change, if its log is void or in doubt and the last folder still holds a log. If the wrong start cannot know that, as after a reboot,
its mark [no longer voids the real log](../what-a-mark-proves.md).

**Cost.** To run on an older copy on purpose, the operator must first move the real folder away.

**Test.** `DiskStoreTest.copyOfARunningNodeIsRefusedBesideTheRealFolderAndElseSetAside`, and `VerdictTest.aStartOnAnOldCopyAfterARebootLeavesTheRealOneInDoubt`.
