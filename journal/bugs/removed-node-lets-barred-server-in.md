# A removed node that still ran let a barred server in

**Found by** a model that tested the change that lets a bar miss three nodes.

**How it showed.** A drained node was removed while it was beyond a cut, with three others, and never heard of it. `bar` exited with 0. The three then compared rosters with the removed node, and voted to attach the barred server.

**Cause.** A bar neither tells nor counts a removed node, and `remove` did not tell it either. So four running nodes lacked the bar.

**Fix.** `remove` has each running node save its own removal before any other node hears of it, and otherwise exits with 4. A node that knows of its removal is no source for a check, a relayed word or an introduction.

**The same mistake.** A node that joined during a bar was neither told nor counted. The search gave up on meeting it, but its next pass took a newer list of nodes, and the bar succeeded. We saw that in simulation, and did not try for a wrong attach. Every pass now asks the nodes that the bar was sent to.

**What it rests on.** A node that was removed with `--lost`, or by the command of 0.5.0, is off or has heard of it.

**Cost.** One more write for each removed node. A bar during which a node joins or is removed may have to be run again.

**Tests.** In `MissedBarTest`: `aRemovedNodeThatStillRunsIsNoFourthSourceForThoseThatMissedIt` and `aNodeThatJoinsMeanwhileIsNoUncountedMiss`.
