# Writes to other missing names made a keyed creation `forgotten`

**Found by** a model that read the code of keyed writes. [A fix](keyed-create-bad-input-changes-answer.md) in 0.6.0 had caused it.

**How it showed.** In simulation a key was made, and 1,000 keyed writes to other names got a 404. The first `create` with that key was `forgotten`.

**Cause.** A refused creation is recorded as a fence on a name made from its key. All old fences were merged into one entry, so any 404 could pass for that refusal.

**Fix.** From level 4 on, a shard merges the fences of refused creations into an entry of their own. That begins as a copy of the common one, so no earlier refusal is lost.

**Cost.** A second code for fences at level 4, as all members must merge alike, and about 25 bytes in a shard.
A key can still be `forgotten` if it is older than another creation's merged 400, or than a merge before the upgrade was finished. A new key works.

**Test.** `KeyedRequestsTest.writesToOtherMissingNamesPutNoCreationInDoubt` and `UnusedNamesTest.refusedCreationsKeepTheirFencesAcrossTheRiseOfTheLevel`.
