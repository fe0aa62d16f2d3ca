# The small side of a ragged cut gives up a living node

**Found by** a model that ran `HealthTest` on more seeds, and traced by another.

**How it shows.** In simulation, 24 random nodes of 72 are cut off. On about one seed in 35, a few of them take nodes of the large side for dead, some 12 s into the cut.

**Cause.** An outage is not judged while it spreads, but that hold ends after 10 s. A node knows that it is cut off once half of the cluster is diagnosed as silent. In the traced seed, three nodes had counted 34 or 35 of the 36 when the hold ended.

**Open.** No fix was tried. The hold could last for as long as a third of the cluster is silent and the outage spreads. That would also delay the repair of true deaths beside a dead zone, which can cost cells. This bug costs at most a few needless swaps, in cells whose majority is on the small side.

**Test.** `RaggedCutTest` seeks such a seed, and is an expected failure. The small side must know that it is cut off within 30 s.
