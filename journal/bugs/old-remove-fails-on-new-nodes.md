# `remove` of 0.5.0 reported a failure against nodes of 0.6.0

**Found by** a model that tested the upgrade.

**How it showed.** With a dead seed, the old command's `remove --lost` exited with 4, though every node had the removal. Its repeat was then refused.

**Cause.** An earlier fix makes each removal final, at the highest version. A node that was asked later reported that entry as newer. The command tried to outbid it, and nodes refuse a version that high.

**Fix.** A final entry with the value that is offered is not reported.

**Cost.** None.

**Test.** `RosterTest.andItsRepeatIsNotToldToOutbidThat`.
