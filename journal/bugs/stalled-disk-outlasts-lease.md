# A stalled disk kept a lease from ending

**Found by** a tester, which was a model, with `testing/faults/outside/stalled-disk-outlasts-lease.sh`.

**How it showed.** The primary's file system was frozen, and the volume failed over. A cut-off host read the old block for 3 s more.

**Cause.** The driver slept in the kernel on the thread that ended leases. Its timer's SIGKILL waited for the same sleep, and the daemon served on from the page cache.

**Fix.** The gate checks the lease at each request, and touches no disk. The driver's timer is deleted. See [the design](../gate.md).

**Test.** `GatesTest.leaseIsKeptByTheGatesAndNotByTheDriver`.

**Cost.** That of the gate.
