# The marks of a volume's keys can be lost

**Found by** the model that [built them](refused-keyed-promote-granted-later.md), and one that tested them. It is open.

**How it shows.** A keyed promote is refused as `barred`, and its server is unbarred within the same epoch. If 64 more keys of that volume have been marked, a late try is granted. The epoch still has one primary.
Lost marks also bring back [keyed-promote-fast-clock](keyed-promote-fast-clock.md), and [forgotten-refusal-is-granted](forgotten-refusal-is-granted.md) for a key from the future. So the name's next volume refuses the retry of a promote that was granted under a fast clock.

**Cause.** A member keeps 64 marks for each cell. It keeps none below level 4, a newcomer gets none if no old member reaches it within a minute, and they end with the cell.

**Why it stays.** A key with no mark and no receipt is the same to every node as a first try, which is owed its answer. Answering `unknown` in place of the 65th refusal would close the first case, and was not tried.
The last would take `unknown` for every keyed promote of an earlier volume's epoch, and a cell does not know its first epoch.

**Test.** `KeyedRequestsTest.norAfterMoreRefusalsThanTheMembersMark` and `norARefusalFromTheNamesNextVolume`, both expected failures.
