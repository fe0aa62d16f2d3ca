# A refused keyed promote was granted to a later try

**Found by** a model that tested clients' requests against the promises.

**How it showed.** A keyed promote was refused, as its epoch was still to come. That epoch came, and after 70 writes the same key was granted. So was one that had been refused as `barred`.

**Cause.** No horizon may stop a promote, or a slow clock would stop a failover. So a key under the horizon was run again as a promote with no key, and its refusal was gone with the receipt.

**Fix.** Before a promote, attach or switchover is refused for a reason that can pass, a majority of the members marks its key on disk. A promote under the horizon asks a majority first, and a marked one is `forgotten`.
That question marks the key as well, so of two tries that race, the refusal becomes `forgotten`. Old members hand their marks to newcomers. A server with no copy can add none.

**What did not work.** Marks were not enough for an epoch that is still to come, so [that promote is no longer refused](lost-mark-grants-refused-promote.md).

**Not built.** Stopping every promote that the members cannot rule out would let a slow clock stop a failover.

**Cost.** A new table at level 4. Such a refusal takes one more round trip and sync, and so does a keyed promote from a slow clock. If its key is over 2 s ahead, such a promote is `forgotten` and not refused.

**Test.** `KeyedRequestsTest.aPromoteThatWasBarredIsNotGrantedOnceItIsForgotten`.
