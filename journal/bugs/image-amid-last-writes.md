# An image from amid the last writes passes

**Found by** the model that fixed [the image from after the cell's last count](image-after-last-count.md). It is what is left of that bug, and has been shown only in simulation.

**How it showed.** An image is taken while a host writes, and both servers die within about half a second. One starts on the image, unbarred. It can serve old blocks, which then replace the other copy.

**Cause.** Counts follow the writes, so nobody has heard one above the image's.

**Fix.** **Open.** None was built. Only [a count that is synced with each write](../evidence-of-copies.md#two-copies-compare-counts) would be exact. It doubles each write's syncs, and no driver that follows the manual of 0.7.0 keeps one.

**Test.** `EvidenceTest.imageFromAmidTheLastWritesGivesWay` is an expected failure.
