# Removed nodes of 0.5.0 granted a promote to a new credential

**Found by** a model that tested the upgrade.

**How it showed.** Seven nodes were lost before an upgrade, and were removed. They later started beyond a cut, with the new cluster file. An agent whose credential was issued after the removal was granted a promote by them, beside the recovered cell.

**Cause.** No rollout upgrades a removed node, and 0.5.0 passes over the file's removals. Callers with the cluster file avoided those nodes, but a credential did not name them.

**Fix.** A credential names the nodes that were removed before it was issued. The upgrade steps say to delete removed nodes' folders or to upgrade their machines.

**What is left.** Callers with older files can still be answered by such nodes, as [before](up-starts-removed-nodes.md). A `keys` command of 0.5.0 drops the removals from the cluster file, and `seeds` writes them again.

**Cost.** A line in each new credential for each removed node.

**Test.** `AddressBookTest.aCredentialKeepsItsHolderFromRemovedNodes`.
What is left shares the earlier bug's expected failure in `LimitsOfRecoveryTest`.
