# A bar that had timed out ran on after an `unbar`

**Found by** a model that tested the fixes to bars.

**How it showed.** A bar got a 504, and its node stalled. An `unbar` succeeded. When the node went on, the server was barred again, or lost the copies that it had got since.

**Cause.** The bar outbid what it met, and looked at the roster again only after its last hand-over.

**Fix.** It writes only [the version that it reserved](queued-unbar-undoes-later-bar.md). After listing each page of volumes it reads the roster, and hands nothing over if it was undone. A hand-over is bound to the listed epoch, so it cannot take a later copy.

**What is left.** A bar that stalls within a page still hands that page over. Those volumes named the server while it was barred. A sole copy then stays with the stand-in until the next `unbar`.

**Not built.** Members could veto the stand-in of a server that is not barred. One member that had yet to hear of a bar would then fail its hand-overs.

**Cost.** One more fetch from up to 64 nodes for each 1,000 volumes.

**Tests.** `MissedBarTest.norDoesABarThatTimedOutAndRunsOnOrTakeTheServersNewCopy`. `norDoesItLeaveASoleCopyWithTheStandIn` is an expected failure.
