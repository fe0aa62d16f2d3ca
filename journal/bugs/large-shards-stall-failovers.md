# With large catalog shards, a short cut made a wave of failovers time out

**Found by** a model that tested the limits.

**How it showed.** A rack was cut off for 3 s while 30,000 held volumes failed over. With nearly full shards, up to 4,934 promotes failed. The nodes grew to their whole heaps, and stayed swamped afterwards.

**Cause.** A promote whose cell is silent asks the catalog whether the cell has moved. Three things made that dear.

1. Each look-up that needed a quorum decoded its own copy of the shard, of up to 272 KiB, and held it until the read ended.
2. One look-up in four was checked with a quorum, at a failover's priority. That slowed the promotes, which caused more look-ups.
3. A look-up went on for up to 10 s after its cell had answered.

**Fix.** All requests that wait for one shard share one decoded state, which also serves creates, deletes and missing names. A look-up that only doubts a member goes as ordinary client work. A look-up ends once a quorum of the cell has answered.
It does not end with its promote, because a caller with a short timeout needs the answer for its next try.

**Cost.** If a cell has moved and the member that was asked has not heard, a storm delays the check of that member's word.

**Test.** `LookUpLoadTest` has one test for each cause.
