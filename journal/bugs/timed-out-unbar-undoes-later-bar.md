# An `unbar` that had timed out ran on, and undid a later `bar`

**Found by** a model that tested [the fix for fast clocks](earlier-unbar-beats-later-bar.md).

**How it showed.** An `unbar` over HTTP got a 504, and its node stalled. A `bar` then exited with 0. When the node went on, the server was let in, and became a volume's only copy.

**Cause.** The `unbar` chose its version after the stall, and outbid whatever it met.

**Fix.** It lifts nothing after its deadline, and writes just the version that it announced. If it meets a later bar, it ends as unknown.

That held only once the upgrade was finished. [One rule for all such changes](queued-unbar-undoes-later-bar.md) has replaced it.

**Cost.** As there.

**Test.** `MissedBarTest.norDoesOneThatTimedOutAndRunsOn`.
