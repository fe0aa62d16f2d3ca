# A server that was attached and made primary in one slot could not write

**Found by** a model that tested the consensus core.

**How it showed.** An attach and the new secondary's promote shared a slot. The proposer died before it sent the decision, and the members could not reach each other. The new primary's put and attach ended as `no_majority`.

**Cause.** A member counts a server as a holder if the record would name it after a known vote. `Permissions.holds` tested only that record's secondary.

**Fix.** It tests the primary too.

**Cost.** None.

**Test.** `SoundCallersTest.serverThatWasAttachedAndPromotedInOneSlotWritesAtOnce`.
