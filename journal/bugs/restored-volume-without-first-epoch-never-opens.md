# A volume did not open after a restore from before its first opening

**Found by** a reviewer, which was a model.

**How it showed.** `restore --trust-records` used a backup that had no `first-epoch`. The primary took its own blocks for those of another volume.

**Cause.** Only that key tied blocks to their volume.

**Fix.** The primary that the key `restored-from` chose puts the first epoch back from its own state.

**Test.** `EvidenceTest.restoreIntoAnotherClusterGetsTwoCopies`, and `testing/faults/lifecycle/restored-volume-without-first-epoch-never-opens.sh`.

**Cost.** None.
