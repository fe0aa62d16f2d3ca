# A name that was created before the restore kept its old epochs

**Found by** a model that tested the newest fixes of keyed writes and eras.

**How it showed.** In a new cluster, a name of the backup was created before `restore`, and began in epoch 1. `restore` left it alone and exited with 0. The old volume's deposed primary was granted epoch 2, which another server had held.

**Cause.** Any volume that existed counted as restored.

**Fix.** `restore` reads each that is not the backup's cell. If its epoch is not above the backup's, it names the volume and exits with 4. The runbook says to create nothing first.

**What is left.** The promote is granted until the operator deletes that volume. Before the restore, the nodes cannot tell a cluster that replaces another from one that is the first. `restore` deletes nothing, as the new volume may hold data.
It does not name one whose epoch has already passed the backup's.

**A form that went too far.** At first a volume with the backup's very record also gave exit code 4. That broke a script which founds its new cluster with one such volume. No known epoch is contradicted there, so it is now only named.

**Cost.** A second run reads each volume that the first restored once more.

**Test.** `RecoveryTest.aNameThatTheNewClusterUsedTooEarlyIsReported`.

**Checked** by a model that wrote none of it. No assertion was loosened for the exception, but it is too wide. On real processes `restore` exited with 0 though the early volume lacked the backup's key, or the plan named another primary, and epoch 2 was then granted again.
[That is fixed](restore-passes-early-twin.md). `RecoveryTest.norIsOneThatHasPassedTheBackupsEpoch` is the expected failure for what is left.

**The expected failure was checked** by a model that wrote none of it. It fails because `restore` exits with 0, and any other wrong answer fails the build.

**Ended in 0.7.0**, with its expected failure, by [a new design](../volume-identity.md): `restore` names every early volume (`RecoveryTest`).
