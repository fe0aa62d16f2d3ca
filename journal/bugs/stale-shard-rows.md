# A node that missed a shard's whole move kept its seat for good

**Found by** a model that tested repair.

**How it showed.** A node was down while the six other members of its shards were drained and removed. After its start, `status` called 15 cells lost, and the node could be neither drained nor removed.

**Cause.** A stale row learns of its cell from the catalog, and that step was skipped for the catalog's own cells.

**Fix.** The roster serves as their catalog: in repair's reads, the look-up of leftovers, the clean-up and `status`. A node looks its shards up after a start, and whenever the roster gets ahead of a row.

**Cost.** None that was seen.

**Test.** `DrainTest.aNodeThatMissedTheWholeMoveOfAShardLeavesIt`.
