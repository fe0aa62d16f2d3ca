# Promotes beyond the capacity run out of time with no hint

**Found by** a model that looked for a test of the promotes that were not granted [on full cores](../promise-check.md#on-full-cores) and [on 498 machines](../half-fleet-causes.md). That those had this cause is not shown.

**How it shows.** 300 simulated clients promote for 4 s at twice the rate at which the nodes serve reads, with a timeout of 2 s. Of 40,000 promotes, 31,970 are neither answered nor refused with a hint.

**Cause.** A storm is meant to queue: no client holds a promote back, and a node refuses one only when some 100,000 wait. A promote whose time runs out has no place in the limiter, which is what gives other calls their hint.

**Open.** No fix was tried. A promote that times out behind queues that a majority has reported could end as `overloaded`. It would often still be unknown, since its takeover may yet be voted for.

**Test.** `OverloadTest.promotesBeyondTheCapacityAreRefusedWithAHint` is an expected failure.

**Ended in 0.9.0,** where a promote that has heard of a queue ends with the reason `overloaded`. `OverloadTest` [now demands it](../the-collapse.md#the-tests).
