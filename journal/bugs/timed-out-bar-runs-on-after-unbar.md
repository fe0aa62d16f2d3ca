# A bar that had timed out ran on after an `unbar`

**Found by** a model that tested the fixes to bars.

**How it showed.** A bar got a 504, and its node stalled. An `unbar` succeeded. When the node went on, the server was barred again, or lost the copies that it had got since.

**Cause.** The bar outbid what it met, and looked at the roster again only after its last hand-over.

**Fix.** It writes only [the version that it reserved](queued-unbar-undoes-later-bar.md). After listing each page of volumes it reads the roster, and hands nothing over if it was undone. A hand-over is bound to the listed epoch, so it cannot take a later copy.

**A second fix.** A bar that stalled within a page still handed that page over, and its sole copies stayed with the stand-in. A bar that finds itself undone now gives them back, as `unbar` does. Members veto that if the server has been barred again.

On seven real nodes we stopped a `bar` amid 900 sole copies, ran `unbar`, and let it go on. Before, 836 stayed with the stand-in. Now none do.

**What is left.** That page is still handed over, so a paired volume needs re-mirroring, and a sole copy comes back in a later epoch. If the bar dies or is cut off before it has given a sole copy back, that stays with the stand-in until the next `unbar`.

**Not built.** Members could veto the stand-in of a server that is not barred. One member that had yet to hear of a bar would then fail its hand-overs. And the hand-over of a paired volume is its other copy's promote, which members must grant.

**Cost.** One more fetch from up to 64 nodes for each 1,000 volumes. A bar that was undone ends later.

**Tests.** In `MissedBarTest`: `norDoesABarThatTimedOutAndRunsOnOrTakeTheServersNewCopy`, `norDoesItLeaveASoleCopyWithTheStandIn` and `norDoesItGiveACopyBackAfterALaterBar`. `norIfItThenDies` is an expected failure.

**Checked** by a model that wrote none of it. `norDoesItLeaveASoleCopyWithTheStandIn` keeps its 30 steps and their timing, and now asserts after each. `norIfItThenDies` fails because the stand-in keeps the copy.
