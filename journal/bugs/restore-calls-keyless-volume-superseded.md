# `restore` said that a volume was deleted which never was

**Found by** a model that tested the fixes of restore and recovery.

**How it showed.** A plan had brought a volume back without keys. A restore of a backup that had them then called it superseded, and exited with 0.

**Cause.** Any mark with a later epoch counted as that of a later volume, even one that names no cell.

**Fix.** Only a mark that names another cell does. Otherwise the verdict is a conflict.

**Tests.** `JudgeTest.aVolumeThatCameBackWithoutKeysSupersedesNothing`, and the script `recovery/restore-calls-keyless-volume-superseded`.
