# A bar that began in an outage did not notice its unbar

**Found by** a model that tested [the fix for a bar that runs on](timed-out-bar-runs-on-after-unbar.md).

**How it showed.** A `bar` began with four of twelve nodes silent, and stalled. They returned, an `unbar` succeeded, and the bar went on. All 20 sole copies stayed with the stand-in, and the command said that the server was barred.

**Cause.** A bar that too many nodes had missed could not succeed, so it ended without another look at the roster.

**Fix.** It fetches the roster once, and gives the copies back if it was undone.

**A wrong test.** Its first form ran the `unbar` before the bar had reached any node, so the bar rightly stood. It now waits for that.

**Cost.** One round of fetches at the end of such a bar.

**Test.** `MissedBarTest.norIfItBeganInAnOutage`.
