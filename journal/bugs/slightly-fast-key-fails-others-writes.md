# A key that was a little ahead stopped the name's next volume

**Found by** a model that tested names and keyed writes.

**How it showed.** A server wrote with a key 1.5 s ahead, which is allowed. An operator with a right clock deleted the volume and created it again. The keyed `create`, `put` and `attach` were `forgotten`.

**Cause.** The tombstone's horizon covers every key that the volume took, and so was in the future.

**Fix.** A keyed deletion is answered only once that time has come, or at its timeout.

**Cost.** Such a deletion takes up to about 2 s more.

**What is left.** The command line and Java clients delete with no key, and do not know the cluster's time. Keys made within 2 s of their deletion can still be `forgotten`. A new key then works.
A keyed `create` from a slow clock is also `forgotten` just after a 404 for a name that once had a volume, as a tombstone has one horizon for fences and writes.

**Test.** `KeyedRequestsTest.aKeyThatWasALittleAheadDoesNotStopTheNamesNextCreation`. `norIfTheDeletionHadNoKey` is an expected failure.
