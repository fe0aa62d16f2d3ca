# A new address for a running server stranded its volumes

**Found by** a tester, which was a model, with `testing/faults/lifecycle/replaced-server-strands-volume.sh`.

**How it showed.** The secondary began to answer to the new machine. The old primary took that for a death, dropped the secondary, and was then switched off.

**Cause.** An agent never compared its listed address with its own.

**Fix.** An agent that is listed at another address promotes nothing, and logs why. It looks itself up as soon as a peer falls silent, so it knows before a promote is due. Exiting was the other choice, but one answer from a node that lags would then restart a healthy agent.

**Test.** `CopyTest.serverWhoseAddressHasChangedDropsNobody`, and the script.

**Cost.** A few look-ups in each failover, which nothing waits for.
