# `recover volumes --backup` does not name the volumes that the catalog forgot

**Found by** a model that tested the operator's tools on real processes of 0.7.0, in both of two runs.

**How it showed.** After `recover catalog`, the command exited with 0, though the backup had volumes that the rebuilt catalog lacked.

**Cause.** By reading, it judges only the names that the catalog lists.

**Fix.** [One verdict for each name](../one-verdict.md) ended it. Such a volume is named as open, and the command exits with 5.

**Test.** The script `recovery/recover-omits-backups-volumes`.
