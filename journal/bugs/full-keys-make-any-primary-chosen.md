# With no room for `restored-from`, any later primary took itself for the restore's choice

**Found by** a model that tested the fixes of restores.

**How it showed.** A volume with full keys was restored to s1, where a host wrote. The operator barred s1, and attached and promoted s2. It served its blocks from before the restore, and s1's were overwritten.

**Cause.** With no key, a copy took any record of a later era that named it as primary for the restore's own.

**Fix.** Such a copy must have been the primary of its last record, and the volume must have `last-served`, which shows if another has served since. Beside release 0.7.0, which has neither key, the old rule holds.

| other option | why not |
| --- | --- |
| Let Tidepool's keys exceed the 8 KiB | Every caller, also of 0.7.0, refuses all writes to such a state |
| Compare the record's epoch with the key that says where the volume began | A restore sets that below the new era, and a recovery not at all |
| Ask the catalog for the cell's first epoch | Not tried. Every adoption of a record would have to wait for it |

**Cost.** A volume that had no room for `last-served` from its first opening waits after a restore, until its owner frees 149 bytes and runs `trust-copy`. `restore` does not name such volumes.

**Test.** `EvidenceTest.primaryOfALaterRecordIsNotTheChoiceOfARestoreThatLeftNoKey`, and the script `recovery/full-keys-make-any-primary-chosen`. No Spin model has restores without the key. The change only ever takes wholeness away.
