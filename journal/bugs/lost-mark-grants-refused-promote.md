# A promote that was refused as early was granted once its mark was gone

**Found by** a model that tested [the marks on keys](refused-keyed-promote-granted-later.md).

**How it showed.** A keyed promote was refused, as its epoch was still to come. Its mark was pushed out by the other copy's refusals, or went with a deletion of the volume. When the epoch came, the same key was granted.

**Cause.** That epoch can come in any later volume of the name, and no horizon may stop a promote. So nothing can make this refusal hold.

**Fix.** It is no longer given. A keyed promote of an epoch that is still to come is `unknown`, with the record and a message that says so. A missing volume has the same rule.

**Cost.** With a key, a mistyped epoch gets a 504, where it got a 409. With no key it is refused as before.

**Test.** `KeyedRequestsTest.aPromoteIsRefusedAsEarlyOnlyOnceThatEpochHasPassed`.
