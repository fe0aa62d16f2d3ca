# A drain slows clients by more than its limit

**Found by** a model that ran `CrowdingTest` with members that lead.

**How it shows.** 36 simulated nodes, five to a core, serve 900 requests a second while half a zone is drained. Clients' p99 rises from 8.0 to 13.9 ms, and the test allows 10. Every request is answered.

**Cause.** The calm p99 already takes most of the limit. We did not find how much of the rest is due to leaders, and how much to [the single pacer](../one-pacer.md).

**Test.** `CrowdingTest.clientsWaitOnlyMillisecondsLongerInADrain`.
