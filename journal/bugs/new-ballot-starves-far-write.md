# A redrawn ballot starved a far credential's write

**Found by** a model that tested [the redrawing of ballots](split-starves-secondarys-write.md), which caused it.

**How it showed.** A primary wrote every 3 s. Its secondary was 900 ms away, and their quorums shared one member. 49% of the secondary's writes were granted, where 76% had been.

**Cause.** The caller gave up its promises for a new ballot. But writers give way for at most 1 s, which that ballot could not keep to either. It only added a round trip.

**Fix.** A caller whose two round trips exceed that second keeps its promises. With this rule, the tester saw 81% granted. The rest is the known starvation of far writes.

**Test.** `SplitRivalsTest.aFarWriteKeepsItsPromises`, and the script `record/new-ballot-starves-far-write`.
