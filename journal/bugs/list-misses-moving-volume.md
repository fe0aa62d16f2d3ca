# A complete list lacked a moving volume

**Found by** a model that tested clients' histories under faults.

**How it showed.** A server became primary between a swap's offers and its decision. Before the newcomers heard of it, `list` left the volume out, and `bar` exited 0 with the barred server still its primary.

**Cause.** A search took no name from a former member's row, and only those rows had the present record.

**Fix.** Former members offer their names too. Every candidate is read before it is listed, so a stale one does no harm.

**Cost.** For the ten minutes that a pointer is kept, a stale one can cost a list one read.

**Test.** `HandoverTest.aListHasARecordThatOnlyFormerMembersHold`.
