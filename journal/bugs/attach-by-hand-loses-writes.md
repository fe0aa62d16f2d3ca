# An attach by hand destroyed the writes that a secondary had missed

**Found by** a tester, which was a model, with `testing/faults/lifecycle/attach-by-hand-loses-writes.sh`.

**How it showed.** An operator attached a crashed secondary and started it. It promoted with its old blocks, and copied them over the primary's.

**Cause.** It never saw the epoch that had dropped it, and so kept `whole`.

**Fix.** The key `last-served` shows that the primary served without it. See [the design](../evidence-of-copies.md).

**Test.** `EvidenceTest.copyThatIsAttachedByHandIsNotWhole`, also with full keys.

**Cost.** One more write to the cell in each failover.
