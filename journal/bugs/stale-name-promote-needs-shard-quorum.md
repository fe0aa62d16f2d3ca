# One who knew a deleted volume needed the shard's quorum to find the next

**Found by** a model that tested how callers find cells.

**How it showed.** An agent had read a volume, which was then deleted and created again. While the nodes could not reach each other, its first promote ended as `no_majority`. An agent that knew nothing was granted at once.
The simulator showed the same once the old cell's rows were gone, and then the old route was never dropped.

**Cause.** A shard's member may be behind, and name an earlier cell. So a caller changed cells only on a linearizable look-up, which the members drive among themselves.

**Fix.** An entry whose first epoch is above a record of the known cell is of a later volume, however stale it is (`CatalogEntry.succeeds`). Any member's word will do for that. On real nodes 3 of 3 such promotes were granted.

**Cost.** A request that finishes a dead deleter's work makes one more look-up.

**Left.** The quorum is still needed if the member asked is behind, or if the old rows are gone and the caller never saw a record. Such a caller does not know the location, and is promised nothing in a cut.

**Test.** `ReusedNameTest.oneWhoKnewTheDeletedVolumeFindsTheNextWithoutTheShardsQuorum`.
