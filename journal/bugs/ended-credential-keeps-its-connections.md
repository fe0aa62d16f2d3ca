# A revoked or expired credential kept its connections

**Found by** a model that read the manual beside the promises.

**How it showed.** The manual said that a host's key worked until the next failover, which may never come.

**Cause.** Nothing looked at a connection after its handshake. The secret that a host shares with a server did not depend on the expiry either, so a host could keep it for ever.

**Fix.** While a gate is open, the agent asks the nodes for that secret every 20 s, and closes the gate if it has changed or is gone. From level 6 a host's name in that secret includes its expiry, and nodes give none after that time, nor for a name without one. See [the design](../gate.md).

**Test.** `PeersTest`, `PairKeysTest`, `GatesTest.credentialThatHasEndedLosesItsConnectionsAndNoOtherDoes`, and `testing/faults/outside/ended-credential-keeps-its-connections.sh`.

**Cost.** A `connect` of 0.7.0 with a credential opens nothing at level 6. A guest connects again once when the level rises, and once when a credential that was replaced expires. While the primary cannot reach the nodes, their last answer stands. A secondary's expiry does not end a mirroring that is under way, though its revocation does.
