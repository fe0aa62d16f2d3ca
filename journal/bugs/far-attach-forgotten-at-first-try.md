# A far caller's keyed attach ends as `forgotten` at its first try

**Found by** the simulator's `rivals` level, at seed 2299.

**How it showed.** Beside writers that never rest, a keyed attach from far away ended as unknown, though its key had never been sent before.

**Cause.** A member keeps 512 KiB of the receipts that a cell has dropped (`DroppedReceipts`). If later keys overflow that while the attach is on its way, the horizon passes its key. Nobody can then tell it from the retry of an attach that was refused for good.

**Fix.** An attach or switchover whose epoch is current was never applied, so only a lost refusal can be its own. A member now also reports the highest stamp of the refusals that it lacks, and such a key need only be above that.

**A second fix.** Some 75 refusals with large reads still overflowed that memory. A member now keeps the ids of 4,096 more refusals, and these put no other key in doubt.

**Cost.** One more number in a member's report. Up to 160 KiB more for a cell, within the node's 4 MiB.

**What is left.** The attach is still `forgotten` if over 4,096 later refusals have overflowed. Its epoch proves that it was not applied, but not that no try was refused, and a refusal must hold.
A member then has the same memory in both cases. The answer is unknown, and so is not wrong.

**Not built.** The [marks](refused-keyed-promote-granted-later.md) could stand in for that memory. But agents of 0.5.0 leave none, and they can be [missing](key-marks-run-out.md), so a refused attach could be granted.

**Test.** `KeyedWriteTest.alsoIfTheirReceiptsOverflowTheMembersMemory` and `butNotIfItsOwnRefusalOrGrantWasAmongThem`. `aFarAttachIsGrantedBesideAsManyRefusals` shows the second fix, and `besideMoreThanTheMembersKeepIdsOfItTakesANewKey` asserts what is left. That takes 12,000 writes, where the manual promises to remember 8,000.
