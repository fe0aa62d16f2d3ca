# After one change from a fast clock, a failed lift undid a later bar or removal

**Found by** a model that tested [the fix for fast clocks](earlier-unbar-beats-later-bar.md). It was never released.

**How it showed.** A bar from a clock 10 minutes ahead succeeded. An `unbar` of 0.5.0 then failed on three nodes in a cut, and a `bar` on the other side exited with 0. After the heal the server was let in. A failed `add-servers` did the same to a `remove-server`.

**Cause.** While the held version was ahead of the clock, both sides added one, and the tie went to the entry that lets the server in. Only the new `unbar` announces its version.

**Fix.** A bar or removal adds at least 1,024. That beats failed lifts, but [not one that follows a failed bar](failed-bar-carries-lift-past-bar.md).

**Not chosen.** A step of 2^20 would put a bar 17 minutes ahead of the clock. If it failed, it would then beat later unbars though all clocks were right.

**Cost.** At first, [repeated bars ran ahead of the clock](repeated-bars-outrun-clock.md).

**Test.** `MissedBarTest.norDoesOneThatCountsUpFromAFastClocksBar`.
