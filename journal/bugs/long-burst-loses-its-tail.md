# A burst of eight seconds' work is not served whole

**Found by** a model that ran [every seeded test on fresh seeds](../honest-tests.md).

**How it shows.** In simulation, 40 clients send 40,000 reads within 300 ms. That is eight seconds of work for the nodes. On 40 of 60 seeds, 1.4 to 12.5% of the reads are not served. Only one of those lost over 9%. The test's own seed had served all.

**Fixed.** Random pauses left some clients behind, which then took their own line for a flood. [The limiter](../limiter-by-leader.md) no longer pauses, and refuses no burst.

**Through leaders** the nodes serve that burst in a third of the time. One of eight seconds is now 120,000 reads, and 4 of 12 seeds left 0.5 to 3.1% of them unserved.

**Test.** `OverloadTest.andOneOfEightSecondsOnAnySeed` runs eleven more seeds. Each must serve every read.
