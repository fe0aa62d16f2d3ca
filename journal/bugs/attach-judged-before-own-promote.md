# An attach was refused by the record from before its own promote

**Found by** a model that tested one cell's consensus.

**How it showed.** A client sent a promote, an attach and a read to a volume with 1 KB of keys, and some packets were lost. The promote was granted. The attach was then refused with the deposed primary's record.

**Cause.** The read made the route drop its outline, and the route then learned an older state from a member that had missed the decision. That state had been current at some time since the attach began, which was all that a refusal needed.

**Fix.** Each operation remembers the newest slot that was known while it waited, and no older state counts as fresh for it. Every answer that needs no slot goes by that one test.

**Cost.** None that shows: the same round brings the newer state.

**Tests.** `OwnPromoteTest.anAttachIsNotJudgedByAStateFromBeforeThePromoteAheadOfIt`.
