# A keyed creation of a half-deleted name ended as unknown

**Found by** a model that tested the fixes to creation.

**How it shows.** A deleter dies after its cell has decided. On a healthy cluster, a `create` of that name with a key then gets `no_majority`, and its retries `forgotten`. A new key works.

**Cause,** by reading. The [fix for half-deleted names](restore-skips-half-deleted.md) covers only creations with no key. A keyed one asks the old cell for its receipt, finishes the deletion on the way, and gives up.

**Fix.** It reads the old cell first, as a creation with no key does, and seeks the receipt only if that lives.

**Cost.** One read more for a keyed creation of a name that is taken.

**Test.** `KeyedRequestsTest.aNameWhoseDeleterDiedHalfwayIsCreatedUnderAKey`.
