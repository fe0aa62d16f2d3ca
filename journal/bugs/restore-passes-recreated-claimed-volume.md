# `restore --claims` passed a volume that only the claims had, and that was created too early

**Found by** a model that tested the fixes of restore and recovery.

**How it showed.** The old cluster had begun an era after its last backup. In the new one, the volume was created before the restore, which exited with 0 and did not name it.

**Cause.** Claims with epochs after the backup's date passed for claims of the new cluster.

**Fix.** Where the catalog can have forgotten a name, an unmarked volume is in conflict with any whole copy from an earlier era that has another first epoch. That needs no guess about which cluster the claim is from.

**Cost.** A leftover copy of a volume that was really deleted shows as a conflict there too.

**Tests.** `JudgeTest.aVolumeThatOnlyClaimsHaveIsNotBackIfItsNameWasCreatedAnew`, and the script `recovery/restore-passes-recreated-claimed-volume`.
