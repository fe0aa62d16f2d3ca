# A loop of HTTP watches took a name's next volume for its own

**Found by** a model that tested the clients and connectors.

**How it showed.** A volume was deleted and its name used again while a host was cut off. The host's next `watch` gave the new volume's record, which looked like a failover.

**Cause.** Each call is a new watch, which bound itself to whatever volume had the name. `tidepool watch --epoch` did the same.

**Fix.** The caller's epoch names its volume. A record is shown only with proof that no earlier volume had that epoch: the party has seen this cell at most one epoch above it, or the name's catalog entry begins no higher. If the entry begins higher, the answer is `no_such_volume`. An identity in the request would have helped only programs that were rewritten to send it.

**Cost.** A call that is two or more epochs behind all that its node or agent has seen needs one member of the catalog's shard. A caller that makes up a low epoch for a reused name gets `no_such_volume`.

**What is left.** An entry's epoch is only a low bound. If the shard is lost too, and is rebuilt or restored with no trace of the deleted volume, the deletion is still missed. That was only read.

**Tests.** `WatchTest.aCallerThatKnowsAnEpochOfTheNamesLastVolumeHearsOfItsDeletion` and `aCallerThatIsEpochsBehindNeedsTheCatalogOnlyIfItsPartyNeverSawThatEpoch`.
