# `connect` kept a thread for each connection that had closed

**Found by** a tester, which was a model, with `testing/faults/outside/connect-keeps-closed-connections.sh`.

**How it showed.** While a volume was down, 600 port checks left 620 threads, which sent thousands of datagrams a second.

**Cause.** Each thread asked for the primary until its own end of the socket was closed, and never read the other end's.

**Fix.** A waiting connection is read, and dropped at its end. All that wait share one question.

**Test.** `HostRelayTest.guestThatLeavesIsLetGoThoughNobodyServes`.

**Cost.** None.
