# Three deaths at once pass for the start of an outage

**Found by** a model that ran [every seeded test on fresh seeds](../honest-tests.md).

**How it shows.** In simulation, three of 12 nodes die together, each in a rack of its own. On one seed in ten of `WavesTest`, two of them were still held after 6 s. Then 243 of 1,289 cells still had only four members, where otherwise none has after 3 s.
With no volumes, some node gives one of the three up later than 3.5 s on about 45 of 100 seeds, and always within 10 s.

**Cause,** by reading. An observer asks six peers about a silent node. If two of those are silent too, it reports the node as silent with others, and that is held for 5 s in case an outage is spreading. Among 12 nodes, six peers often include both other dead ones.

**Open.** No fix was tried. That rule also keeps the small side of a cut from starting repair. To try: repair a cell that is down to four members whatever the hold.

**Test.** `DeathsAtOnceTest` is an expected failure. All must be given up within 10 s, and within 3.5 s on over 30 of 100 seeds.
