# A far caller's keyed attach ends as `forgotten` at its first try

**Found by** the simulator's `rivals` level, at seed 2299.

**How it showed.** Beside writers that never rest, a keyed attach from far away ended as unknown, though its key had never been sent before.

**Cause.** A member keeps 512 KiB of the receipts that a cell has dropped (`DroppedReceipts`). If later keys overflow that while the attach is on its way, the horizon passes its key. Nobody can then tell it from the retry of an attach that was refused for good.

**Fix.** An attach or switchover whose epoch is current was never applied, so only a lost refusal can be its own. A member now also reports the highest stamp of the refusals that it lacks, and such a key need only be above that.

**Cost.** One more number in a member's report.

**What is left.** The attach is still `forgotten` if later refusals are among what overflowed. A member then has the same memory whether or not one of them was this key's. The answer is unknown, and so is not wrong.

**Not built.** The [marks](refused-keyed-promote-granted-later.md) could stand in for that memory. But agents of 0.5.0 leave none, and they can be [missing](key-marks-run-out.md), so a refused attach could be granted.

**Test.** `KeyedWriteTest.alsoIfTheirReceiptsOverflowTheMembersMemory` and `butNotIfItsOwnRefusalOrGrantWasAmongThem`. `aFarAttachIsGrantedBesideAsManyRefusals` is an expected failure.
