# `restore` and `recover` dropped a backup's bars and revocations

**Found by** a model that tested the operator's tools.

**How it showed.** A cluster was restored from files that were older than the backup. A server that the backup had barred was promoted, and a revoked credential worked.

**Cause.** `restore` took the cluster's word for the later one, which is false after a restore from files. `recover --backup` never looked at the backup's roster.

**Fix.** Both commands take the higher revocation. A backup now keeps the versions of bars and of removed servers, and the later version wins. Nothing is ever lifted. The output names each server that was shut out.
An older backup has no versions. Its bar then beats an unbar in `recover` ([now only on copied folders](recover-bars-unbarred-server-again.md)), while `restore` keeps the unbar and says so.
Letting the backup's bar always win was rejected: restoring one volume would stop the failovers of a server that was rightly unbarred.

**Cost.** Backup format 3, which is written only at protocol level 4. Both commands refuse if so many nodes are silent that a bar could be unseen.

**Test.** `ShutOutsTest`, and `RecoveryTest.aClusterRestoredFromFilesIsRecoveredInEpochsNeverUsed`.
