# One full member stops the growth of all its volumes

**Found by** a model that tested [full nodes](../limits.md). It is open, and no fix was tried.

**How it shows.** One node is short of room, and others have plenty. Writes that would grow any of its volumes are refused as `full`, until the node has room or is drained. Failovers go on.
If another program fills its disk to the last byte, the node casts no votes either.

**Cause.** A caller that hears of one full member proposes no growth, so that the member does not fall behind. Repair avoids a full node for new seats, but does not move those that it has.

**Test.** `FullNodesTest.aVolumeGrowsThoughOneMemberIsFullWhileOtherNodesHaveRoom`, an expected failure.
