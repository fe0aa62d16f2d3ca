# The originals of four clones pass a revoked token

**Found by** a model that read [the proof of no revocation](../proof-of-no-revocation.md).

**Open.** No fix exists that keeps calls answered.

**How it shows.** Four of seven nodes are paused, and clones of their disks run in their place. A token is revoked, and every node that runs saves that. The originals then resume, and hear only each other. Their gateways pass the token for a call that names no volume. It was seen only in simulation.

**Cause.** The four have checked for revocations since their start, and hold just what they would after a plain cut with no revocation. To refuse the token there would refuse every good token on the larger side of any cut.

**Test.** An expected failure, `SmallClusterTokenTest.theOriginalsOfFourClonesPassNoRevokedToken`.
