# A server's 404 turns into a refusal once the name is used again

**Found by** a model that tested the fixes to keyed writes.

**How it showed.** A deleted volume's primary sent a keyed write with its old epoch, and got a definite 404. After the name was created again, the retry was refused with the new record. The write is never applied.

**Cause.** Only a fence in the catalog makes a 404 hold, and a server [may not write one](server-token-fences-catalog.md).

**Fix.** The refusal of an earlier volume's epoch now needs [the members' notes](agent-refusal-not-kept.md). In a name that was used before, they take none for a key that is older than the cell, so the retry is `forgotten`. The catalog is not written.

**Cost.** The 404 for a key that is ahead waits for that key's time, at most 2 s. A server whose clock is slow gets `forgotten` for an old epoch until its clock has reached the new volume's creation.

**Test.** `KeyedRequestsTest.noSuchVolumeHoldsForAServersRetryToo`.
