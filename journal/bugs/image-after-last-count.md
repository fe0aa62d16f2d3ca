# An image from after the last count serves while its peer is off

**Found by** a model that reviewed [the counts](../evidence-of-copies.md).

**How it showed.** A server starts, unbarred, on an image that is newer than the last count that the cell got. Its peer is off. It serves old blocks.

**Cause.** Take a pair of A and B, and a time t after which the cell hears nothing from them.

1. Both lose their power at t. A stays off, and B starts on its own disk. B has every write.
2. An image of B is taken at t. A host writes, and both copies acknowledge that. Both lose their power. A stays off, and B starts on the image.

In both histories B has the same disk, the cell holds the same, and A is silent. The host may have died with them. So any rule does the same in both. If B serves, the second loses a write. If it waits, no volume outlives a power cut that one server does not survive.
The second history can be ruled out only if the cell hears of each write before it is acknowledged. Then every write stops while Tidepool is down, and the manual promises that none does.

**Open.** The rule serves. More frequent counts only shorten the window. A host that survives could be a witness, but that would not close it either, and was not tried.

**Checked** by a model that wrote none of it. No rule can tell the histories apart, but it does not follow that there is no fix. 0.7.0 promised that no write is lost while one copy keeps its disk, as A does. Its manual does not promise that B serves alone after both have lost power.
Nor would waiting end the volume, since an operator can run `trust-copy`. Nodes [make that choice](../contradictions-in-0.7.0.md#promises-that-cannot-both-be-kept) in the same dilemma.

This fix is left to try. A copy that starts after an unclean stop, and whose record still has two copies, promotes and serves only once it has compared counts with its peer, or is trusted.
After a clean stop, it must have the cell hear a new count before it acknowledges a write. The cost is that a volume waits for an operator if both servers fail together and only one returns, which `conform --power` stages.

**Test.** `EvidenceTest.imageFromAfterTheCellsLastCountServesNothingAlone` is an expected failure.
