# A full member that was behind hung an agent's failover

**Found by** a model that tested disks, reboots and bars.

**How it showed.** A member past 90% missed a `put` and then an attach. When the cell needed that member, the new secondary's promotes under its credential timed out.

**Cause.** The member's record did not name the server, so it asked for proof. It then refused the attested state for want of room, since a relay never counted as a failover.

**Fix.** The same as for [attaches and repair](full-member-blocks-repair-and-attach.md), which has the cost.

**Test.** `SoundCallersTest.recruitFailsOverThroughAFullMemberThatMissedItsAttach`.
