# Repeated bars ran ahead of the clock

**Found by** a model that tested [the lead of a bar over counted lifts](counted-lift-ties-later-bar.md). It came with that fix, and was never released.

**How it showed.** A server was barred 100 times in 5 s. A failed bar in a cut then undid a later `unbar`, though all clocks were right, and the server's promote was refused.

**Cause.** Versions were milliseconds, and each bar added 1,024. We had guessed that nobody bars twice in a second.

**Fix.** Versions are microseconds, so the lead is shorter than a bar takes.

**Cost.** None.

**Test.** `MissedBarTest.repeatedBarsStayBehindTheClock`.
