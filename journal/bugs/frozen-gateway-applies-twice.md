# A node whose clocks stood still applied a keyed write twice

**Found by** a model that tested the HTTP and gRPC API.

**How it showed.** As in [paused-gateway-applies-twice](paused-gateway-applies-twice.md), but the node's machine was suspended, so no timing was needed.

**Cause.** The monotonic clock stood still too, and the node trusted it until its next poll.

**Fix.** The same: no clock decides whether a write was applied.

**Test.** `KeyedWriteTest.aGatewayWhoseTimeStoodStillDoesNotApplyAKeyAgain`.
