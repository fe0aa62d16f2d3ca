# One lost datagram held up a later drain

**Found by** a model that tested repair.

**How it showed.** A member missed the announcement of a deletion, though it was never down. Ten minutes later it could not be drained.

**Cause.** The same as in [drain-stuck-on-deleted](drain-stuck-on-deleted.md).

**Fix.** The same.

**Cost.** None that was seen.

**Test.** `DrainTest.aNodeThatMissedADeletionIsDrained`.
