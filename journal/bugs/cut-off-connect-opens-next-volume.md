# A `connect` that missed a deletion wrote into the next volume

**Found by** a tester, which was a model, with `testing/faults/lifecycle/cut-off-connect-opens-next-volume.sh`.

**How it showed.** While a host was cut off, its unopened volume was deleted and the name was used again. Its guest then overwrote the new volume's data.

**Cause.** A `connect` that knew no first epoch read it by name at the next connection, before its watch had caught up.

**Fix.** After that read it asks the catalog. The read counts only if the name's present volume began no later than the epoch that `connect` saw at its start. Otherwise `connect` ends.

**Test.** `HostRelayTest.hostThatMissedADeletionNeverFindsTheNextVolume`.

**Cost.** One look-up in the catalog at a volume's first opening.
