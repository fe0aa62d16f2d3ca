# A keyed attach's 404 did not bind its other tries

**Found by** a model that tested the HTTP and gRPC API.

**How it showed.** Neither the volume nor the secondary existed. Both were made after the 404, and a late try was granted.

**Cause.** For an unknown secondary, the answer was that of a read with no key, so the name got no fence.

**Fix.** No read stands in for the attach any more. See [refused-attach-applies-later](refused-attach-applies-later.md).

**Test.** `KeyedRequestsTest.noSuchVolumeBindsAnAttachWhoseSecondaryIsUnknownToo`.
