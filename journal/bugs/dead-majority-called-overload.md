# A dead majority is called overload after a burst

**Found by** a model that ran [every seeded test on fresh seeds](../honest-tests.md).

**How it shows.** In simulation, a burst fills the nodes' queues for a second, and four of seven members then fall silent. On about a quarter of the seeds, up to 39 of a client's 1,500 reads later end as `overloaded`, with a retry hint. The true reason is `no_majority`. No read could have been answered.

**Open.** The cause was not traced, and no fix was tried.

**Test.** `OverloadTest.aCutAfterABurstIsNoOverloadOnAnySeed` is an expected failure. It allows under 5% of the reads, on fewer than 18 of 30 seeds.

**Ended in 0.9.0,** where a leader tells its caller that it lacks a quorum. `OverloadTest` [now demands it](../the-collapse.md#the-tests).
