# `recover catalog` gave written volumes to the cells of a killed `restore`

**Found by** a model that tested the fixes to restore, recover and bars.

**How it showed.** A restore was killed, and the missing names were created and written to. Their shards then lost all members. After the recovery, 14 and 62 of 869 volumes had the backup's primary and keys.

**Cause.** The [first fix](recover-prefers-unclaimed-cell.md) knew an unclaimed cell by an epoch of a later era. But a creation after the restore begins in that same epoch. The tie went to the higher stamp, which the restored cell takes from the clock.

**Fix.** An unwritten cell loses to a written one of the same epoch. A write shows that a cell had the name, and a later volume would start two epochs higher.

**Still open.** Two unwritten cells of one epoch, such as a killed creation and its successor on other servers leave, differ only in what the lost shard knew. One is taken, and the name is now reported if their records or keys differ. Telling a cell that it has won its name would settle it, at a further round for each creation. That was not tried.

**Cost.** None.

**Test.** `ShardRebuildTest.norOneThatWasCreatedInItsEraAndWrittenTo`. `aChoiceBetweenTwoUnwrittenCellsOfOneEpochIsReported` has the rest as an expected failure.
