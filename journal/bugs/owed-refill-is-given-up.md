# A refill that was still owed was given up

**Found by** a model that read the code. The model that fixed it found the second trigger.

**How it showed.** In simulation, a wiped node stayed without its seats wherever no swap could run. That happened after a long cut, and when its partners were waiting for a vouch as it asked them.

**Cause.** The debt was erased after seven rounds that gained nothing. And a partner that does not vote yet lists no cell, which passed for proof that there was none.

**Fix.** The debt stays until all but three nodes have listed their cells while they voted, with no seat left to take. A node that has yet to vote does not answer a survey.
After seven idle rounds nothing waits for the refill, but it runs again whenever a node's state or standing changes, and every 30 s. Nodes that have answered in full are not asked again, so a fleet's dead nodes cost only unanswered datagrams.

**A wrong guess.** That node first answered "busy", with no hint. The simulator's sweeps then never ended: each such reply brought a repeat at once, and they filled 33 GB with messages. The scripted tests had all passed.

**Test.** `RefillTest.aRefillIsStillOwedAfterALongCut` and `andWhileItsPartnersAwaitAVouch` fail without the fix.

**Cost.** While a cell has too few partners for a refill, each of its wiped members has all nodes pass over their rows every 16 to 30 s.
