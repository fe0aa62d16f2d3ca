# The era's entry kept a full shard's volumes from being restored

**Found by** a model that tested the newest fixes of keyed writes and eras.

**How it showed.** Two catalog shards were full, with 16 bytes to spare. A restore into a like cluster left out 438 of 6,437 volumes, said so, and did the same in each run.

**Cause.** The [fix that keeps the era in the catalog](create-after-restore-reuses-epochs.md) first writes about 24 bytes to each shard. One volume then lacked room, and its whole batch failed with it.

**Fix.** A batch of restored volumes repeats the shard's era, and such a write may use 32 bytes of the shard's reserve.

**Not built.** The era's entry could be left out of every claim's limit. But parties of 0.5.0 compute states too, and would reach another verdict for the same slot. They cannot read the era's amendment, so they reach none.

**Cost.** A restored batch holds 639 volumes of a shard, not 640.

**Test.** `FullShardTest.anEraTakesNoRoomFromARestoredVolume`.
