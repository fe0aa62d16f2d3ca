# Rebooted members deferred attaches until they reached three nodes

**Found by** a model that read [bars](../bars.md#a-member-that-came-later).

**How it showed.** After a power cut a client reached a quorum whose members reached no other node. Its promote was granted, and its attach ended as unknown.

**Cause.** A member that reboots cannot tell a current disk from a copy that is older than a bar. One vote from such a copy can be forced through, and gives a barred server a copy.
So it waited for three other rosters, and had no way to get them through the client.

**Fix.** A proposer whose value is deferred carries them (`BarRelay`). It fetches a random challenge from each member, and then each one's signed entries for the servers in the value.
A member that is shown three such words for its own challenge, or [four after reboots](bar-leaves-no-room-for-old-disk.md), merges them, and votes on those servers as if its roster were current (`RelayedBars`).
The same serves a member that [may have missed a bar](silent-node-blocks-bar.md). Its challenge changes each time that it falls behind.

**Cost.** Such an attach takes about 0.2 s longer, or 0.5 s if a member is silent, and 21 more requests.

**What is left.** Clients and gateways of 0.5.0 carry nothing. A node that has just joined, or was wiped, still waits until four others know of it, as a bar may not have asked it.

**Tests.** `BarTest.rebootedMembersGrantAnAttachThoughTheyReachNoPeer`, the test after it, and `RogueCallerTest.membersThatAreBehindTakeOnlySignedWordsOnBars`.
