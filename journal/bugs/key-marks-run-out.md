# The marks of a volume's keys could be lost

**Found by** the model that [built them](refused-keyed-promote-granted-later.md), and one that tested them.

**How it showed.** A keyed promote was refused as `barred`, and its server was unbarred within the same epoch. If 64 more keys of that volume had been marked, a late try was granted. The epoch still had one primary.
Lost marks also brought back [keyed-promote-fast-clock](keyed-promote-fast-clock.md), and [forgotten-refusal-is-granted](forgotten-refusal-is-granted.md) for a key from the future.

**Cause.** A member kept 64 marks for each cell, and none below level 4. A node that stored nothing, or had lost the cell, still counted toward a majority.

**Fix.** Older marks are merged into ranges of stamps, up to an epoch, and a key in a range counts as marked. Each server's refused promotes have [their own ranges](merged-marks-stop-promote.md), so they stop no other server.
A promote is refused as `barred` only once four members have stored its mark. A node without the cell gives no reply that counts.

**Not built.** Answering `unknown` in place of the 65th refusal would hide `no_such_server` from a primary that keeps trying. One high-water mark for the cell would let one copy's refusals stop the failover of the other, if its clock is slow.

**Cost.** Until the upgrade is finished, a barred server's keyed promote is `forgotten`. So is a new key that is under the horizon and within its own server's range, which takes a clock that was set back. A cell's marks take up to 3.2 KiB.

**What is left.** A newcomer gets no marks if no old member reaches it within a minute, and an old disk lacks the latest. A late try is still granted if such members, and those that missed the mark, are the first four to answer.
Those four hold the same bytes if the key is a first try from a slow clock, and that is owed its failover by any four members. The state cannot carry the mark, since Java clients of 0.5.0 compute states themselves.

**Test.** `KeyedRequestsTest.norAfterMoreRefusalsThanTheMembersMark`, and those after it up to `aPromoteIsNotRefusedAsBarredWhileMembersCanStoreNoMark`. `norDoesOneThatWasHandedNoMarks` is an expected failure.
