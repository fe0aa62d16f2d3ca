# Cells that waited for a slow spare starved the repair of others

**Found by** a model that tested the latest changes to repair.

**How it showed.** 10,000 cells waited for the one spare in their rack, which lost large datagrams. A node of another rack then died. About 600 of its cells needed only a quick spare, and were still a member short after a minute.

**Cause.** A blocked swap is due again in 300 ms, and `RepairQueue` always took a due retry before a first try. Among a few thousand waiting cells, some retry is always due.

**Fix.** After 256 retries in a row, as many as a group looks at, retries and first tries take turns until no retry is due. That holds for every task.

**A failed fix.** Taking turns from the start mended the real cluster too. But it changed the order of all ordinary repair, and `ZoneRebootTest` took 7,218 swaps, over its limit of 7,200.

**Not chosen.** Taking whichever has been due longer would put a half-done swap behind a whole backlog of first tries.

**Cost.** Past those 256, retries get half the turns instead of all.

**Test.** `RepairQueueTest`.
