# In a burst, a Java client's operations ended long after their timeout

**Found by** a model that tested the limits.

**How it showed.** A client with a timeout of 1 s sent 16,000 large writes at once. The last ended after 7.3 s, and was first sent seconds after its timeout.

**Cause.** The timeout began when the client's loop took the operation, and a burst waits in the loop's queue before that.

**Fix.** The time counts from the call, for creations and the inventory too. An operation whose time ran out behind others is never sent, and ends as `overloaded` with a hint. One that spent over half of its time there, and then runs out, is also `overloaded` and not `no_majority`.
HTTP and gRPC calls also count their wait for the loop now. No test shows that, since the quota keeps their queue short.

**Cost.** A pause of the client's process now counts against the timeouts of the calls that were waiting.

**Test.** `SilentClusterTest.aBurstWhoseTimeRunsOutBeforeTheLoopGetsToItIsRefusedWithAHint`.
