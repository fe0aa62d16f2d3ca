# Rebooted members defer attaches until they reach three nodes (open)

**Found by** a model that read [bars](../bars.md#a-member-that-came-later).

**How it shows.** After a power cut a client reaches a quorum whose members reach no other node. Its promote is granted, and its attach ends as unknown.

**Cause.** A member that reboots cannot tell these two histories apart:

1. Its disk is current, and the secondary was never barred.
2. Its disk is a copy from before a bar of that secondary, which succeeded.

One vote in the second history can be forced through, and gives a barred server a copy. Waiting in the first only delays a re-mirroring.

**Why it is open.** The client could carry other members' rosters to it. That needs signed entries for credentials, and proof that they are later than the reboot. We did not build it.

**Test.** `BarTest.rebootedMembersGrantAnAttachThoughTheyReachNoPeer`, an expected failure.
