# `restore --claims` proved a primary beside removed nodes that still ran

**Found by** a tester, which was a model, with `testing/faults/recovery/restore-ignores-removed-nodes.sh`.

**How it showed.** Four nodes ran on beyond a cut with the secondary, and were removed. `recover` rightly left the volume open. After `delete --force`, `restore` took the same claims as proof, and the old cell then granted the secondary its promote.

**Cause.** [The rule about removed nodes](up-starts-removed-nodes.md) was applied only to lost cells and rebuilt shards. A free name was taken to show that its cell had ended, but a forced deletion erases nothing on removed nodes.

**Fix.** The rule holds for every volume that comes back in its own cluster.
A plain deletion could have been spared by the size of its tombstone's epoch. That guesses from arithmetic, and saves only servers whose claims `recover` would refuse anyway.

**Test.** `JudgeTest.claimsProveNothingWhileAnHeirMayHearRemovedNodes`, and the script.
