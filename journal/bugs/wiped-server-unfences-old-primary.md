# A wiped server let a deposed primary serve again

**Found by** a model that tested the clients and the samples.

**How it showed.** A primary that had been deposed three epochs earlier started beside its former secondary, which had been wiped. Both were cut off from Tidepool. The host read an old block, and had a write acknowledged that was then lost.

**Cause.** The only fence was the epoch on the secondary's disk, and an empty disk took any epoch.

**Fix.** A server with no saved record takes no mirrored block until Tidepool has answered it, and starts from that epoch. [Being whole](../whole-copies.md) would not have sufficed, since the deposed primary would copy its blocks over and make it so.

**Cost.** A server cannot be recruited while it has never reached Tidepool.

**Tests.** `CopyTest.aWipedSecondaryLetsNoDeposedPrimaryIn`, and its twin in `storage_server_test.py`.
