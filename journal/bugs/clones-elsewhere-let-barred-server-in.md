# Clones or old disks outside a cell let a barred server in, and a revoked credential pass

**Found by** models that read the earlier fixes. They were known issues of 0.7.0.

**How it showed.** In simulation, two silent members compared rosters with the originals of two clones, or with returned disks on half of the cluster, and voted to attach a barred server. A revoked credential promoted through three silent nodes and one returned disk. A revoked token passed among two silent nodes and two originals.

**Cause.** The absence of an entry on enough nodes was taken for proof, whichever nodes those were.

**Fix.** A member hears a majority of the cell itself, a revocation may miss only two nodes, and an answer names its run. [The design](../bars-by-cell.md) has the options, the costs and what is left.

**Test.** `MissedBarTest.norAreTheRunningOriginalsOfTwoClones`, `norIfThoseAreMostOfTheCluster`, `norForASilentNodeThatIsSeatedLater` and `aDiskThatReturnsWhileTheBarRunsSavesItToo`, `MissedRevocationTest.itsPromoteIsNotGrantedAfterASwap`, and `SmallClusterTokenTest.norDoTwoSilentNodesAndTheOriginalsOfTwoClones`.
