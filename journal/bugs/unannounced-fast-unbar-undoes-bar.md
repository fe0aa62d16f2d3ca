# An `unbar` that stalled while it announced itself undid a later bar

**Found by** a model that tested [the fix for a timed-out `unbar`](timed-out-unbar-undoes-later-bar.md).

**How it showed.** A node with a fast clock was cut off, began an `unbar` and was paused. The caller timed out, and a `bar` exited with 0. When the node went on, the server was let in.

**Cause.** The deadline was checked before the announcement, which the bar could not see until four nodes had it.

**Fix.** It is checked after the announcement instead. Any bar that begins later sees that.

**Cost.** None.

**Test.** `MissedBarTest.norDoesOneThatTimedOutAndRunsOn` was given a fast clock for this, but passed without the fix too. `norDoesOneFromAFastClock` cuts the network at the check, and needs the version to be [reserved](queued-unbar-undoes-later-bar.md) by then.
