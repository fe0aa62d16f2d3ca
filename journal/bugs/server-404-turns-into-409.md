# A server's 404 turns into a refusal once the name is used again

**Found by** a model that tested the fixes to keyed writes.

**How it showed.** A deleted volume's primary sent a keyed write with its old epoch, and got a definite 404. After the name was created again, the retry was refused with the new record. The write is never applied.

**Cause.** Only a fence in the catalog makes a 404 hold, and a server [may not write one](server-token-fences-catalog.md).

**Fix.** None yet. Answering `unknown` in place of the 404 would keep the promise, but then a server could never get a definite answer to a write to a deleted volume, as agents of 0.5.0 do.

**Cost.** None.

**Test.** `KeyedRequestsTest.noSuchVolumeHoldsForAServersRetryToo`, an expected failure.
