# One node with a slow disk kept `recover catalog` from ending

**Found by** a model that tested the latest fixes. The model that fixed it found the same in `restore`.

**How it showed.** Four of seven nodes were lost, six were added, and one had syncs of 700 ms. Each run exited with 4 within seconds, and named no node. Five runs rebuilt 1 of 64 shards.
With exactly seven nodes, `restore` also failed on every run. With nine, `restore` and `recover volumes` turned to other nodes.

**Cause.** A new cell's members had about 1 s to sync it. That suits a creation, which can try other nodes. A shard got one try, and among seven nodes there is no other.

**Fix.** The members of a rebuilt shard get 10 s, as in a recovery's other steps, and the error names those that stay silent. Restored and recovered volumes get the same if only seven nodes are active.

**Not taken.** A second try without the slow node, at a higher generation. The members of the first cell publish it as soon as they have it, so it may give out names that the second would forget.

**Cost.** The slow node sets the pace: the 64 shards took about three and a half minutes. A restore among seven nodes of which one is dead waits 10 s for each try, where it waited 1 s.

**Test.** `SalvageTest.aShardIsRemadeOnSlowDisks` and `aNodeThatKeepsAShardFromBeingRemadeIsNamed`, and `ReplacementTest.aRestoreWaitsForASlowNodeThatNoneCanReplace`.
