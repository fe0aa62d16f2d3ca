# A host that was revoked long ago got in during a short cut

**Found by** a tester of the gate, which was a model, with `testing/faults/pairs/revoked-host-returns-in-a-blip.sh`.

**How it showed.** An idle host was revoked. When the primary lost the nodes for 4 s, 40 s later, that host opened the volume and wrote.

**Cause.** A look-up that got no answer made the last known key count again, however old it was. Nobody had looked up an idle host's key.

**Fix.** Silence now keeps only a host's key that was being looked up every 20 s, and forgets any other. A writer's gate stays open while it is idle, so its key is such a one.

**Test.** `PeersTest.silenceKeepsAHostsKeyOnlyWhileItIsInUse`.

**Cost.** While Tidepool is down, a read-only host that has been idle for 40 s cannot open a volume.
