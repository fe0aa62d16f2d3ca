# A host waited long after its only copy was back

**Found by** a tester, which was a model, with `testing/faults/outside/host-sleeps-after-server-returns.sh`.

**How it showed.** The server was off for 58 s. A write that was under way ended 46 s after new hosts were served.

**Cause.** The epoch had not changed, so only TCP could tell that the connection was dead. Its pause between retransmissions doubles.

**Fix.** While a request has had no reply for 3 s, `connect` asks where the volume is once a second. It breaks the connection if the port or key has changed, or if the primary answers again after five questions in vain.

**Test.** `HostRelayTest.requestDoesNotWaitForAGateThatIsGone`, and the case after it.

**Cost.** A datagram a second during a stall.
