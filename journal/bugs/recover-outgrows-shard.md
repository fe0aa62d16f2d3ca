# `recover` sealed the volumes of a full shard, and could not bring them back

**Found by** a model that tested the operator's tools.

**How it showed.** Of 3,100 volumes in one shard, 860 stayed lost with "the catalog still names its old cell". They could be neither read nor deleted.

**Cause.** An entry held its volume's first epoch, which grows from 1 byte to 8 in a new era. A replacement was a burial and a claim, and
claims stop at 176 KiB. The refusal was then reported as "exists".

| option | result |
| --- | --- |
| Let a replacing claim use the 16 KiB of reserve | Too little: 3,300 entries grow by 23 KiB. Members of two releases would also compute different states |
| Admit new names at their largest size | Does nothing for shards that are full already, and costs a tenth of the room |
| **Keep the entry's size** | Chosen |

**Fix.** Nothing needs the exact first epoch of a live entry. A restored, recovered or rebuilt entry now holds only a low bound, and is as long as before.
At level 4 a new amendment, `Replace`, swaps the cell in place and may use the whole shard. Below that level, `recover` refuses before it
seals anything if a shard is past the limit for claims. A full shard is reported as full.

A rebuild could also overfill a shard with the cells of refused creations. It now stops short of the limit, takes used cells first, and names the rest.

**Cost.** One amendment, at level 4. A rebuild knows less from a revived entry, so it also keeps such a name when its cell left no trace.

**Tests.** `ReplacementTest.aVolumeOfAFullShardComesBack`, `aRestoredVolumeTakesNoMoreOfItsShardThanANewOne`, and
`ShardRebuildTest.aRebuiltShardHoldsAllThatAFullOneDidAndNeverPassesItsLimit`.
