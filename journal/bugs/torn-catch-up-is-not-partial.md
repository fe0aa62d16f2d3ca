# An interrupted catch-up passed for a former copy

**Found by** a tester, which was a model, with `testing/faults/pairs/torn-catch-up-is-not-partial.sh`.

**How it showed.** A secondary came back from a clean stop, and the primary was lost while it sent the changed blocks. The state did not say `partial`, and `trust-copy` took the copy. The host read later writes, but not an earlier one that it had flushed.

**Cause.** A catch-up writes in place, in the order of the blocks, and nothing was saved before it began.

**Fix.** A copy that is not whole saves `"partial": true`, `"size": -1` and `"last_whole": 0` before it receives a catch-up. Its server refuses `trust-copy`. Unlike a half-made copy it keeps its blocks and their mark, and a full copy arrives beside it. If nothing else is left, the operator removes its state and trusts it. A whole copy, as in a switchover, is not marked.

| option | why not |
| --- | --- |
| Mark it as any half-made copy | The next copying would erase what may be the last blocks |
| Catch up beside the former blocks | They would first have to be copied, which a catch-up is there to avoid |

**Cost.** One more save for each catch-up. The former copy is still spent by it. The receiver cannot know when the first block comes, so a copy that got none is refused too.

**Tests.** `EvidenceTest.copyWhoseCatchUpWasInterruptedIsNoFormerCopy` and the test after it, and the script.
