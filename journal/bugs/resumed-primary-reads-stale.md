# A SIGCONT undid the end of a lease

**Found by** a tester, which was a model, with `testing/faults/blocks/resumed-primary-reads-stale.sh`.

**How it showed.** A deposed primary and a reading host were cut off. After SIGSTOP and SIGCONT, the primary gave an old block over 10 s after the new one was acknowledged.

**Cause.** The driver ended a lease by stopping its daemon, and then disarmed its timer. Anybody's SIGCONT let the daemon serve again.

**Fix.** The gate compares the clock with the lease at each request, so nothing has to happen when a lease ends. See [the design](../gate.md).

**Test.** `GateTest.openConnectionWaitsFromALeasesEndUntilTheNext`, and the planted fault of the gate in `drivers/check`.

**Cost.** Every block passes through the agent. An agent of 0.7.0 cannot use the new QEMU driver for a pair, and is told so.
