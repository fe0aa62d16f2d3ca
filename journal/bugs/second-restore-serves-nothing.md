# After a second restore of one backup, no supervised volume was served

**Found by** a model that tested the operator's tools. The fix of [new-cluster-drops-old-blocks](new-cluster-drops-old-blocks.md) had caused it, and 0.7.0 passes.

**How it showed.** Cluster A's backup was restored into B, where hosts wrote. B was given up before its first backup, and A's backup was restored into C with fresh claims.
`restore` called each volume proven and exited with 0. But every server took its blocks for another cluster's, and served nothing. No block was lost.

**Cause.** The folders said B, and C's key `restored-from` named only A.

**Fix.** A folder also saves the earliest cluster that its volume was restored from. A later restore that names that cluster, and has the same first epoch, is of the same volume.
A volume that was made in B is in no backup, and so is whatever a server claimed. The server that the plan chose serves it. Its former secondary keeps its blocks as foreign.

| other option | why not |
| --- | --- |
| Take equal epochs above 2^50 for proof, as they come from a clock | Users can choose a first epoch, and that guess is what the key replaced |
| Have claims name their cluster, and add it to the origins | An unrelated cluster's volume of that name would pass too |

**Test.** `EvidenceTest.soDoesSecondRestoreOfThatBackup` and the two cases after it, `lineage.pml`, and the script `recovery/second-restore-serves-nothing`. The model leaves out volumes that no backup has.

**Limits.** If 0.7.0 made the first restore, B's volumes have no key, and need `trust-copy`. A `connect` whose guest was cut off in B asks for another port, or for its note to be removed. Both say so.
