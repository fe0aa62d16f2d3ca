# A key that was a little ahead stopped the name's next volume

**Found by** a model that tested names and keyed writes.

**How it showed.** A server wrote with a key 1.5 s ahead, which is allowed. An operator with a right clock deleted the volume and created it again. The keyed `create`, `put` and `attach` were `forgotten`.

**Cause.** The tombstone's horizon covers every key that the volume took, and so was in the future.

**Fix.** A keyed deletion is answered only once that time has come, or at its timeout.

**Cost.** Such a deletion takes up to about 2 s more.

**A second fix.** The command line and Java clients delete with no key, and do not know the cluster's time, so they did not wait. They now wait by their own clock, from which their next key would come too. A wrong clock costs at most 4 s of waiting, or the wait itself.

**Open.** A deletion whose timeout comes first still leaves the name in that state (`norIfItsTimeoutWasShorterThanTheKeyIsAhead` is the expected failure). A keyed `create` from a slow clock is also `forgotten` just after a 404 for a name that once had a volume, as a tombstone has one horizon for fences and writes.

**Test.** `KeyedRequestsTest.aKeyThatWasALittleAheadDoesNotStopTheNamesNextCreation`. `norIfTheDeletionHadNoKey` shows the second fix. It now gives its deletion the default timeout, as 1 s is less than the key is ahead. `aDeletionWaitsForThatKeyNoLongerThanItsTimeout` has the 1 s.
