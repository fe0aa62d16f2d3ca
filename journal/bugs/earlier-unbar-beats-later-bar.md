# A failed `unbar` from a fast clock undid a later `bar`

**Found by** a model that tested the fixes to bars. It came with [one of them](silent-node-blocks-bar.md), and was never released.

**How it showed.** An `unbar` from a clock 60 s ahead reached three nodes in a cut, and exited with 4. A `bar` on the other side exited with 0. After the heal the server was not barred, and became a volume's only copy.

**Cause.** A bar may miss three nodes, and relied on the callers' clocks to beat what those hold.

**Fix.** An `unbar` first has four nodes save the version that it will take, and stops if they do not. A `bar` reads all but three nodes, so it learns that version and takes a higher one. It checks that again before it reports success.

**Not chosen.** An `unbar` that only counts up from the bar needs no announcement. But a chain of failed changes on the small side could still climb past a later bar.

**The other direction** at first still went by the clocks, so a failed `bar` could undo a later `unbar`. Now [both reserve their versions](queued-unbar-undoes-later-bar.md).

**Cost.** One more write of the roster for each `unbar`, and an entry for each server that was ever unbarred.

**Test.** `MissedBarTest.norDoesOneFromAFastClock`.
`anEarlierBarFromAFastClockDoesNotUndoAnUnbar` is for the other direction.
