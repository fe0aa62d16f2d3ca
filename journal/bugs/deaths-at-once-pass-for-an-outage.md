# Three deaths at once pass for the start of an outage

**Found by** a model that ran [every seeded test on fresh seeds](../honest-tests.md).

**How it shows.** In simulation, three of 12 nodes die together, each in a rack of its own. On one seed in ten of `WavesTest`, two of them were still held after 6 s. Then 243 of 1,289 cells still had only four members, where otherwise none has after 3 s.
With no volumes, some node gives one of the three up later than 3.5 s on about 45 of 100 seeds, and always within 10 s.

**Cause,** by reading. An observer asks six peers about a silent node. If two of those are silent too, it reports the node as silent with others, and that is held for 5 s in case an outage is spreading. Among 12 nodes, six peers often include both other dead ones.

**Fix.** If the first six peers or five neighbours suggest an outage, the observer also pings up to 24 nodes. If over three quarters of those answer, and of those in the suspect's zone, the suspect has died alone. A rack that is half silent needs no such check, so a zone's death costs no more pings.

**Test.** `DeathsAtOnceTest` demands that all three are given up within 3.5 s on each of 100 seeds.
