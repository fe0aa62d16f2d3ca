# `recover catalog` gave written volumes to the cells of a killed `restore`

**Found by** a model that tested the fixes to restore, recover and bars.

**How it showed.** A restore was killed, and the missing names were created and written to. Their shards then lost all members. After the recovery, 14 and 62 of 869 volumes had the backup's primary and keys.

**Cause.** The [first fix](recover-prefers-unclaimed-cell.md) knew an unclaimed cell by an epoch of a later era. But a creation after the restore begins in that same epoch. The tie went to the higher stamp, which the restored cell takes from the clock.

**Fix.** An unwritten cell loses to a written one of the same epoch. A write shows that a cell had the name, and a later volume would start two epochs higher.

Two unwritten cells, such as a killed creation and its successor on other servers leave, differ only in what the lost members knew: either claim may have won. If their copies or keys differ, the command now picks none, whatever their epochs. It prints each, leaves their shard lost, and exits with 5 until `--keep` names one.

**Not chosen.** Sealing both, to send the name through the plan, could lose a write that the true one confirms meanwhile. Telling a cell that it has won its name costs a round for each creation, and a read can come before it.

**Cost.** After such a tie, the shard and `recover volumes` wait for the operator.

**Tests.** `ShardRebuildTest.norOneThatWasCreatedInItsEraAndWrittenTo` and the two after it, and `RecoveryDoubtsTest`.
