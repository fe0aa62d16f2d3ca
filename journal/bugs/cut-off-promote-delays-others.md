# A cut-off server's repeated promote held up other writes

**Found by** a model that tested the consensus core.

**How it showed.** One node was dead. A server reached only three members, and repeated its promote every 2 s. An attach that reached all six waited 16 s of its 20.

**Cause.** The reply to a repeated request was timed from the start of the phase, so a near server's ballot said that it was 2 s away. And each higher ballot began the writer's wait anew.

**Fix.** A repeated reply is not timed. The bounds of 5 s and a third of the timeout now cover all ballots that a writer meets in a row (`Standoff`).
A wait that has run out counts against one ballot only. Otherwise a writer that cannot finish would never give way again in that slot. On real nodes the attach took 133 ms.

**Cost.** A promote that has held one slot for 5 s may lose a ballot to a writer.

**Test.** `RivalsTest.theRepeatsOfACutOffPromoteDoNotAddUp`, with a near server and a far one.
