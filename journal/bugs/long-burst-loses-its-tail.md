# A burst of eight seconds' work is not served whole

**Found by** a model that ran [every seeded test on fresh seeds](../honest-tests.md).

**How it shows.** In simulation, 40 clients send 40,000 reads within 300 ms. That is eight seconds of work for the nodes. On most seeds, 1.6 to 5.2% of the reads are not served. The test's own seed had served all.

**Open.** The cause was not traced, and no fix was tried. A burst of two seconds' work was served whole on every seed.

**Test.** `OverloadTest.andOneOfEightSecondsOnAnySeed` seeks such a seed, and is an expected failure. Nine reads in ten must be served.
