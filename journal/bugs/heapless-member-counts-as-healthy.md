# A member with no heap left counted as healthy

**Found by** a model that fixed [full members that are behind](full-member-blocks-repair-and-attach.md).

**How it showed.** A member's rows were far over its heap's capacity, and it had missed a write that grew a volume. `explain` and the metrics said that the cell could lose three more members. When it lost them, its promote got `no_majority`.

**Cause.** Such a member takes no larger state, as that would end its process. Only `what-if` asked it about that.

**Fix.** It says so in its standings, which every node's count of cells reads. A count cannot tell in which cells the member is behind, so the member counts towards a quorum and adds no slack. `explain` sees the member's state, and shows it as absent where it cannot take the newest.
The word is taken back only once the rows are within the capacity, since each change makes all nodes count again.

Reporting a bad disk was not chosen. Repair would then ask the member nothing, even in cells that need its vote and in which it is level.

**Cost.** The counts are too low for cells in which such a member is level. Nodes of 0.7.0 ignore the word.

**Open.** The manual says that promotes always go on at a full node (`aPromoteThatNeedsSuchAMemberGoesOn` is the expected failure). The member still cannot vote where it is behind, so it is one of the three that a cell may lose. Its seats [move away](full-member-stops-growth.md) if other nodes have room.

**Test.** `FullNodesTest.aMemberWhoseHeapIsUsedUpDoesNotCountAsHealthy` and the test after it. As an expected failure, the first had asked the test's own view of the disks, which no fix could have changed. It now asks the census and `explain`.
