# A repeated `init` brought a removed server back

**Found by** a model that tested the operator's tools.

**How it showed.** The founding command was run again, unchanged. A removed server was listed again, and a moved one was back in its old rack.

**Cause.** Founding wrote all its servers into the roster, founded or not.

**Fix.** It adds only servers that the roster has never heard of, by the same rule as [`restore`](restore-brings-back-removed-server.md).

**Cost.** Only `add-servers` can correct a rack.

**Test.** `RecoveryTest.oldListsOfServersLetNoServerBackIn`.
