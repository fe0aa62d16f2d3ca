# `recover volumes` passed a forgotten volume that had been created again

**Found by** a model that tested the fixes of restore and recovery.

**How it showed.** A provisioner repeated `create --csv` between the two steps of a recovery. The dropped copy was then primary, the keys were gone, and the command exited with 0.

**Cause.** If the living volume was not the backup's, the backup's image was dropped, and the volume was compared with itself.

**Fix.** That image now stays among those that the catalog lacks, and is judged beside the living volume and the catalog's entry, as in `restore`. With no backup, the claims show it by the rule of [restore-passes-recreated-claimed-volume](restore-passes-recreated-claimed-volume.md).

**Tests.** The script `recovery/recover-passes-recreated-volume`. `JudgeTest` covers the claims, but no Java test covers the backup.
