# A loop of HTTP watches took a name's next volume for its own

**Found by** a model that tested the clients and connectors.

**How it showed.** A volume was deleted and its name used again while a host was cut off. The host's next `watch` gave the new volume's record, which looked like a failover.

**Cause.** Each call is a new watch, which bound itself to whatever volume had the name. `tidepool watch --epoch` did the same.

**Fix.** The caller's epoch names its volume. A record is shown only with proof that no earlier volume had that epoch: the party has seen this cell at most one epoch above it, or the name's catalog entry begins no higher. If the entry begins higher, the answer is `no_such_volume`. An identity in the request would have helped only programs that were rewritten to send it.

**Cost.** A call that is two or more epochs behind all that its node or agent has seen needs one member of the catalog's shard. A caller that makes up a low epoch for a reused name gets `no_such_volume`.

**After a rebuild.** A rebuilt shard's entry has only a low bound of the first epoch, so the deletion was still missed. A volume that begins above epoch 1 now keeps that epoch in the key `\0began`, which backups and recoveries carry like any other. A caller's epoch below it gets `no_such_volume`.
A field of the state would have needed a new stored form, and a guess from the number of slots is exact only for a volume that nobody has used. The key costs up to 17 bytes of the volume's room. `WatchTest.evenIfTheCatalogHasLostAllTraceOfIt` shows it, with an entry that is set back by hand.

**What is left.** A volume that a program of 0.7.0 created has no such key, and nothing else remembers its first epoch once the shard is lost. The same test expects that failure.

No rule answers rightly then. One volume begins in epoch 1, and has two attaches and 64 writes. Another is its name's second, begins in epoch 3, and has 66 writes. Their states are the same bytes, as `ShardRebuildTest.aNamesSecondVolumeCanLeaveTheSameRowsAsItsFirst` shows.
A host that knows epoch 1 is owed the record in one history, and `no_such_volume` in the other. Nodes could copy the epoch from the catalog beforehand, but not for a shard that is lost first.

That leaves giving no answer in either. [A patch](../../experiments/rounds/watch-doubts-rebuilt-entry.patch) marks rebuilt entries, and a watch then takes its proof from the receipts or fails. In simulation, a host that knew epoch 1 was told this of a volume in epoch 3:

| volume | with no writes since | after 70 writes |
| --- | --- | --- |
| The name's second, of 0.7.0 | A failure | A failure |
| Its own, of any release | The record | A failure |

The wrong answer is gone, but the last failure never ends, since a loop of watches keeps its epoch. So after any rebuild, a host that sleeps through one failover and its attach would never hear of its own volume again.
That takes no deletion and no old program, so the patch was not kept.

**Tests.** `WatchTest.aCallerThatKnowsAnEpochOfTheNamesLastVolumeHearsOfItsDeletion` and `aCallerThatIsEpochsBehindNeedsTheCatalogOnlyIfItsPartyNeverSawThatEpoch`.
