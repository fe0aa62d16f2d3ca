# The marks of a volume's keys can run out

**Found by** the model that [built them](refused-keyed-promote-granted-later.md). It is open.

**How it shows.** A keyed promote is refused as early or as barred. After 64 more keys of that volume have been marked, a late try is granted if its epoch is current. The epoch still has one primary.
Lost marks also bring back [keyed-promote-fast-clock](keyed-promote-fast-clock.md), and [forgotten-refusal-is-granted](forgotten-refusal-is-granted.md) for a key from the future.

**Cause.** A member keeps 64 marks for each cell. It keeps none below level 4, and a newcomer gets none if no old member reaches it within a minute.

**Why it stays.** A key with no mark and no receipt is the same to every node as the first try of a slow clock, which must be granted. Answering `unknown` in place of the 65th refusal would close the first case, and was not tried.

**Test.** `KeyedRequestsTest.norAfterMoreRefusalsThanTheMembersMark`, an expected failure.
