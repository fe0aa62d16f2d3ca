# A far caller's keyed attach ends as `forgotten` at its first try

**Found by** the simulator's `rivals` level, at seed 2299.

**How it showed.** Beside writers that never rest, a keyed attach from far away ended as unknown, though its key had never been sent before.

**Cause.** A member keeps 512 KiB of the receipts that a cell has dropped (`DroppedReceipts`). If later keys overflow that while the attach is on its way, the horizon passes its key. Nobody can then tell it from the retry of an attach that was refused for good.

**No fix was tried.** More memory would only move the limit. The answer is unknown, and so is not wrong.

**Test.** `KeyedWriteTest.alsoIfTheirReceiptsOverflowTheMembersMemory` is an expected failure. The test before it makes as many writes with small receipts, and the attach is granted.
