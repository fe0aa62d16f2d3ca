# A left-over promise stopped all writes with a short timeout

**Found by** a model that tested the consensus core.

**How it showed.** At a round trip of 20 ms, a put outbid a dead promote, and its accept was lost. On the healed network, 15 of 15 writes with a timeout of 2 s then ended as `no_majority`.

**Cause.** The promise was high but not urgent. A writer took such a rival for gone only after three pauses of up to 0.9 s, and each try began the count anew.

**Fix.** The route keeps the time for every rival (`Standoff`). One that is not urgent is outbid after 1 s, or a quarter of the timeout, and the wait for a turn has the same bound. So a party with a new route in each try gets past too.
On real nodes the first put took 882 ms.

**Cost.** A writer with a short timeout may outbid an older one that is alive, if that one's ballot has stood so long.

**Test.** `RivalsTest.aShortTimeoutGetsPastAHighPromiseThatIsNotUrgent`.
