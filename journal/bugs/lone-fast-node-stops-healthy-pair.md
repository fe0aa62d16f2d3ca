# One node with a fast clock stopped a healthy pair

**Found by** a tester, which was a model, with `testing/faults/pairs/lone-fast-node-stops-healthy-pair.sh`.

**How it showed.** All nodes were down, and one started with a clock beyond the servers' expiry. The primary closed its gates.

**Cause.** A client reports `credential_expired` on one node's word if no other answers. [An earlier fix](expired-server-hears-no-revocation.md) took that for proof.

**Fix.** The server's own clock must agree. One whose clock is slow serves its hosts for that much longer.
Such a node also ended the connections of a host whose credential seemed expired (`ONLY_HOST=1`). A node now says that only once it knows the cluster's time.

**Tests.** `GatesTest.nodeWithFastClockEndsNoConnection`, `PeersTest.nodeThatHasOnlyItsOwnClockCallsNoHostExpired`, and the script.
