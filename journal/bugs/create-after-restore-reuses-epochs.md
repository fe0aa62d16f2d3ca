# A creator that missed a restore gave a lost name its old epochs

**Found by** a model that tested names and keyed writes.

**How it showed.** One node was cut off during a `restore`. A name that the backup lacked was then created through it, and began in epoch 1. The lost volume's deposed primary was granted epoch 2, which another server had held.

**Cause.** The era's first epoch is a setting in the roster, which was confirmed on four nodes. Each creator took it from its own copy.

**Fix.** `restore` writes the era into every catalog shard, and `recover catalog` into each that it rebuilds. A creator gets it with the linearizable read of its names.
If a shard does not take it, `restore` does its work, says so, and exits with 4.

**Not built.** Members could refuse a first state below their era. But a rollout's test cells begin in epoch 1, and a stale creator would fail where it can now go on.

**A dropped fix.** Each creation asked a majority of its shard's members for their rosters' era. That passed on real nodes, but cost two more round trips.
With it three tests of repair missed their limits: `StarvationTest.aNeededNodeThatIsSwampedRecovers` (4.9 s for 3 s),
`NeglectTest.seatsMoveToAnAddedNodeWhileAnotherFlaps` and `RaceTest.theCensusSoonShowsARepairInAStormThoughACutLasts`. It ran only in their set-up, where it shifted the random draws, so those limits probably do not hold for every seed. That was not looked into.

**Cost.** A write to each shard in a restore, and about 25 bytes in it. A new amendment and method at level 4. Until the upgrade is finished, creators still go by their own roster. After that, [the shards check those of 0.5.0](old-creator-reuses-epochs-after-restore.md).

**Test.** `StaleEraTest`.
