# Seats that left full nodes gave one machine a majority

**Found by** a model that tested the fix for [full members](full-member-stops-growth.md). It came with that fix, and was never released.

**How it showed.** One of three machines nearly filled its disk. Within 60 s every cell was 4 and 3 on the other two. When one of those died, 46 of 100 promotes failed.

**Cause.** A seat left a full node for any node with room, whatever that did to the cell's shape.

**Fix.** A seat stays if the move would bend one of [placement's](../../docs/placement.md#clusters-that-are-too-small-for-that) first four rules further.

**A fix that failed.** Requiring a shape that is as good in all respects kept nearly every seat, and two tests showed that.

**Cost.** Volumes with such a seat cannot grow until the node has room.

**Test.** `FullNodesTest.fullNodesKeepTheSeatsThatStopAnotherRackFromHavingAMajority`.
