# A keyed write that was forbidden is applied by a later try

**Found by** a model that checked a record of requests under faults. It is open, and no fix has been tried.

**How it shows.** A volume has had 16 recent refusals. A server with no copy sends a keyed write with no epoch, and gets `forbidden`. It becomes primary, and writes a newer value. A late copy of the first request is then applied over that, in 3 of 3 runs.

**Cause.** Past the limits of [the fix for such writes](small-faults.md), no receipt binds the key, yet the answer looks final.

**To try.** Answer it as unknown.

**Test.** `KeyedRequestsTest.norIsItAppliedOnceItsServerIsPrimary`, an expected failure.
