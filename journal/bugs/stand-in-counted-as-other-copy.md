# After an interrupted `unbar`, a sole copy was counted as handed to its other copy

**Found by** a model that tested the fixes to bars, as a lead. Another showed it in simulation.

**How it showed.** An `unbar` stopped between its attach and its promote. The next `bar` counted that volume both as a sole copy and as handed to its other copy. A second `unbar` left it out of those given back. Lists and exit codes were right.

**Cause.** The record named the server and its stand-in, and any second name counted as a copy.

**Fix.** `Succession` counts a move between those two as one of a sole copy.

**Cost.** None.

**Test.** `BarTest.aStandInIsNotCountedAsTheOtherCopyAfterAnInterruptedUnbar`.
