# A restore revoked the new cluster's credentials

**Found by** a model that tested backup and restore. It saw this once, and another repeated it on real processes.

**How it showed.** A server was revoked in one cluster. A new cluster issued it a credential, and then restored the first one's backup. The credential was refused as revoked, and `restore` had not said so.

**Cause.** A revocation is a lowest generation, and `restore` took it from any backup. In another cluster it can end only what that one has issued, as the old credentials are under other keys.

**Fix.** Only the backup's own cluster takes its revocations. There the output names each server whose credentials it ended.

The same test saw agents keep the old cluster's credential until they were restarted. That is meant, and they log it: their locations are of the old cluster, and a misplaced file must not move a server to another. The runbook lacked the restart, and now has it.

**Cost.** A backup of the new cluster lacks the old one's revocations.

**Tests.** `ShutOutsTest.anotherClusterKeepsWhatItHasIssued`, and `RecoveryTest.aClusterRestoredFromFilesIsRecoveredInEpochsNeverUsed` for the output.
