# A key from a fast clock was applied again when its time came

**Found by** a model that tested the known issues.

**How it showed.** All clocks were 100 s fast during a put. They were set right and the nodes restarted. A retry was applied again, over a later put, once the key's time had come.

**Cause.** The rule for volumes with a horizon in the future took any key under a minute old as new. [clocks.md](../clocks.md) had accepted this case.

**Fix.** See [paused-gateway-applies-twice](paused-gateway-applies-twice.md), which has the cost too.

**Test.** `KeyedWriteTest.aKeyFromAFastClockIsNotAppliedAgainWhenItsTimeComes`.
