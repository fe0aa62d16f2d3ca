# Mending `store.id` destroyed the proof of lost syncs

**Found by** a model that tested the fixes of disks and advice.

**How it showed.** A disk spoiled the log's last block and the contents of `store.id`. The node logged a plain reboot, `status` advised a vouch, and an epoch got two primaries.

**Cause.** The damaged file was written anew before its time, which holds the synced position, was read.

**Fix.** It is now replaced only after the doubt is synced in the log, as damaged segments already were. Reading the time earlier would have lost the proof at a crash in between.

**Tests.** `DiskStoreTest.aLogThatLostItsLastSyncToARestoreInPlaceIsRolledBack` with a damaged identity, and the script `runbooks/damaged-identity-hides-lost-syncs`.
