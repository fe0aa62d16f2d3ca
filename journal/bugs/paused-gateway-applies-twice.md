# A paused node applied a keyed write twice

**Found by** a model that tested the HTTP and gRPC API.

**How it showed.** A node stopped for 80 s with a keyed put in its socket. The caller's retry elsewhere was granted, and so was a later put. The node resumed and applied the first put again.

**Cause.** The node had stopped in the middle of a poll of the time, so its time was 80 s slow. To it, a busy volume's horizon looked to be in the future.
For such a volume it went by the key's age, and took a key that looked new for one that was never applied.

**Fix.** That rule is gone. A key under the horizon is ruled out only by a member's memory of receipts. Members now report that their memory spans no time, which turns the rule off in
older gateways and agents too. A poll also ignores a reply that it reads over a second late.

A volume whose horizon really is in the future must still get a secondary. An `attach` or `switchover` whose epoch is current cannot have been applied, so it goes ahead there.
A poll that starts after the horizon was read tells whether it is in the future, and no pause can fool that. If the answer is wrong, nothing is applied twice.

**What did not work.** The first plan let any attach with a current epoch past any horizon. On paper that failed: a 404 and an old refusal bind later tries through the horizon alone.

**Cost.** After most clocks were fast, a volume's keyed `put`, `cas`, `transact` and `delete` end as `forgotten` until its horizon has passed. Writes of Java clients go on.
In such a volume an attach that was refused, and that all members have forgotten, can be granted to a later try.

**Test.** `KeyedWriteTest.aGatewayWhoseTimeStoodStillDoesNotApplyAKeyAgain`. `aVolumeWhoseHorizonIsHoursAheadStillGetsASecondaryAndOnlyOnce` and `anAttachThatWasRefusedForGoodStaysSoOnceItIsForgotten` hold the two sides of the exception.
