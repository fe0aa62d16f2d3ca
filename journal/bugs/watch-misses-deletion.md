# A watch followed the next volume of its name

**Found by** a model that tested the Java client.

**How it showed.** A volume was deleted and its name used again before the watcher had read. The listener heard the new volume's record as if it were a failover.

**Cause.** A watch reads by name, and took any other cell for a recovery.

**Fix.** A restored or recovered volume has an epoch that is a time in microseconds. So a new cell with a small epoch proves a deletion. Otherwise the watch asks the old cell, and any member that has the deletion proves it.

**A second fix.** The old cell is dropped after 10 minutes, so the watch first asks the catalog. A recovery keeps the epoch in the name's entry, and a new claim sets it two above the deleted volume's last.
So an entry a little above the watcher's epoch proves a deletion, for good. A creation in a later era now writes that low bound too, as a restore did.

**A third fix.** An entry far above the watcher's epoch was still followed, as after a recovery and then a deletion. The watch now asks the new cell's members where the latest era begins. An entry 2 to 999 above that follows a deleted volume of that era.

**A failed fix.** Taking every higher entry for a deletion also ended the watch of a volume that 0.5.0 had recovered. Servers would free its blocks.

**Cost.** A watch takes longer to follow a recovery, as it first asks the catalog and the lost cell. `recover catalog` judges a name that was reused across eras as it does a restored one.

**What is left.** A watch that was cut off still follows the name if the deleted volume of the later era lasted about 1,000 epochs, if yet another era has begun, or if a program of 0.5.0 used the name again in a later era.
In each case `recover` of 0.5.0, run at the time that the entry's epoch spells, leaves the same entry and no old cell. The roster keeps only the latest era, and a member's copy may lag.

**Test.** `WatchTest.endsWithTheVolumeThoughItsNameWasUsedAgainUnheard`, and those after it up to `followsARecoveryOfANameThatWasUsedBefore`. `evenIfYetAnotherEraHasBegun` is expected to fail.

**A check of the changed test.** The third fix changed the set-up of `andIfTheNameWasDeletedTwice`. A model that had not written the change read it, and found it as strict.
The assertion, the two deletions, the 1,800 s cut and the wait are the same, and a failure is no longer excused. The era now comes from the roster, where the old test gave its epoch straight to the creator.
The fix would not pass that old set-up, but no command leads to it: `NewEra.begin` raises the roster's era before any volume starts in it. Neither form covers members whose rosters all lack the era.

**Ended in 0.7.0**, with its expected failure, by [a new design](../volume-identity.md): a watch compares identities (`WatchTest`).
