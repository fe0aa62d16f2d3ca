# A stop's slack rested on one member's row

**Found by** a model that read the fixes to `what-if`. Shown in simulation only.

**How it showed.** The member that counts a cell had missed a swap, or had no row. A stop that left the cell four members was said to leave slack, and one that took a catalog shard's quorum was called safe.

**Cause.** [The other members](what-if-misses-sole-copy.md) spoke up only for a volume's last copy or quorum.

**Fix.** Each node also takes the worst of its cells that others count, shards included, and compares rows. If the counting member is not level, the first member that is counts it (now `CellCount`).

**Limits.** The verdict is right, but the number of such cells can be too low. A counting member that catches up between its count and the comparison is taken to have counted right. A rollout checks each step twice, which covers that. Nodes of 0.5.0 do not compare.

**Cost.** For most nodes nothing, or one comparison and one look-up for each check.

**Test.** The first two of `SlackProofTest`.
